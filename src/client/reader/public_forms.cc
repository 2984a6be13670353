#include "client/reader/public_forms.h"

#include "base/convert.h"
#include "base/digest.h"
#include "proto/manifest.pb.h"
#include "work/books.h"
#include "work/cutback.h"
#include "work/health.h"

namespace headwater {

Result<LedgerEntry> EntryOf(const std::string& manifest) {
  google::protobuf::Arena arena;
  auto& parsed = *google::protobuf::Arena::CreateMessage<proto::Manifest>(&arena);
  if (!parsed.ParseFromString(manifest)) return Error{ErrorCode::kCorrupt, "a malformed manifest"};
  LedgerEntry entry{.index = parsed.index(),
                    .digest = DigestOf(AsBytes(manifest)),
                    .parent = FromProto(parsed.parent()),
                    .time_s = parsed.time_s(),
                    .step_bytes = parsed.payload().bytes(),
                    .outer_rate = parsed.rule().rate(),
                    .outer_momentum = parsed.rule().momentum(),
                    .outer_carry = parsed.rule().carry(),
                    .closing = parsed.rule().closing(),
                    .outage = parsed.has_restore() ? 0 : parsed.rule().outage()};
  if (parsed.has_payload()) entry.version = parsed.version();
  if (parsed.has_restore()) entry.restores = parsed.restore().from();
  entry.judgements.reserve(parsed.judgements_size());
  std::vector<Vitals> applied;
  for (const proto::Judgement& judgement : parsed.judgements()) {
    const Vitals vitals = VitalsOf(judgement);
    entry.judgements.push_back(
        {.delta = FromProto(judgement.delta()),
         .verdict = VerdictOf(judgement),
         .base = judgement.base(),
         .tokens = judgement.tokens(),
         .share = judgement.share(),
         .cutback = FromProto(judgement.cutback()),
         .trained_from = judgement.has_trained_from() ? judgement.trained_from() : judgement.base(),
         .loss = vitals.loss,
         .size = vitals.size});
    for (const proto::Outlier& site : judgement.tally().outliers()) {
      entry.judgements.back().outliers.push_back(
          {site.name(), site.has_loss() ? std::optional<double>(site.loss()) : std::nullopt,
           site.size()});
    }
    if (judgement.applied()) applied.push_back(vitals);
  }
  const Health health = HealthOf(applied);
  entry.loss = health.loss;
  entry.size = health.size;
  for (const proto::Grant& grant : parsed.grants()) {
    entry.grants.push_back({grant.region(), grant.incarnation()});
  }
  for (const proto::Evaluation& each : parsed.evaluations()) {
    entry.evaluations.push_back({each.version(), each.reporter()});
    for (const proto::Evaluation::Figure& figure : each.figures())
      entry.evaluations.back().figures[figure.name()] = figure.value();
  }
  return entry;
}

Model ModelOf(const Version& version, const Layout& layout, std::span<const float> weights) {
  Model model{.version = version, .tensors = layout.tensors()};
  for (std::size_t index = 0; index < model.tensors.size(); ++index) {
    const std::span<const float> values = layout.tensor(index).Of(weights);
    model.values.emplace_back(values.begin(), values.end());
  }
  return model;
}

}  // namespace headwater
