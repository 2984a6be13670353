#include "ledger/ledger.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <future>

#include "base/check.h"
#include "base/convert.h"
#include "base/digest.h"
#include "base/dtypes.h"
#include "base/parallel.h"
#include "base/try.h"
#include "work/books.h"

namespace headwater {
namespace {

Error Refusal(const proto::Manifest& manifest, const std::string& reason) {
  return {ErrorCode::kInvalid, "manifest " + std::to_string(manifest.index()) + " " + reason};
}

Status CheckVersion(const proto::Manifest& manifest, VersionNumber next_version) {
  if (manifest.has_model() != (manifest.has_payload() && next_version == 0)) {
    return Refusal(manifest, "must describe the model if, and only if, it makes version 0");
  }
  if (!manifest.has_payload()) return {};
  if (manifest.version() != next_version) {
    return Refusal(manifest, "does not make version " + std::to_string(next_version));
  }
  if (!std::isfinite(manifest.steps()) || manifest.steps() < 0) {
    return Refusal(manifest, "has an impossible number of steps");
  }
  if (manifest.has_model()) {
    const Result<Layout> layout = Layout::Of(FromProto(manifest.model()));
    if (!layout.ok()) return Refusal(manifest, "has a bad model: " + layout.error().message);
  }
  return {};
}

Status AdvanceHistory(LedgerTip& next, const proto::Manifest& manifest) {
  if (manifest.has_restore()) {
    const auto from = next.kept->find(manifest.restore().from());
    if (from == next.kept->end() || !from->second.has_payload() ||
        FromProto(from->second.payload().digest()) != FromProto(manifest.payload().digest()) ||
        std::ranges::any_of(manifest.judgements(), &proto::Judgement::applied)) {
      return Refusal(manifest, "restores something other than a kept version");
    }
    // A restore that is repeated changes no weight, so what undid the first undoes both.
    const bool is_repeat =
        next.restored_at + 1 == next.versions && next.restored_from == manifest.restore().from();
    if (!is_repeat) next.undo = next.Replaced();
    next.restored_at = manifest.version();
    next.restored_from = manifest.restore().from();
  }
  if (manifest.has_payload()) ++next.versions;
  if (manifest.kept().empty() && manifest.released().empty()) return {};
  auto kept = std::make_shared<KeptVersions>(*next.kept);
  for (const proto::Kept& each : manifest.kept()) {
    if (each.version() == 0 || each.version() >= next.versions) {
      return Refusal(manifest, "keeps a version that has no checkpoint");
    }
    proto::Kept& known = (*kept)[each.version()];
    if (known.pinned() != each.pinned()) next.pins_at = manifest.index();
    known = each;
  }
  for (const VersionNumber version : manifest.released()) {
    if (const auto gone = kept->extract(version); gone && gone.mapped().pinned())
      next.pins_at = manifest.index();
  }
  next.kept = std::move(kept);
  return {};
}

// A failure leaves `next` half changed.
Status Advance(LedgerTip& next, const proto::Manifest& manifest, const Digest& digest) {
  if (manifest.index() != next.size + 1 || FromProto(manifest.parent()) != next.head) {
    return Refusal(manifest, "does not follow manifest " + std::to_string(next.size));
  }
  HW_TRY(CheckVersion(manifest, next.versions));
  for (const proto::Version& version : manifest.attested()) {
    if (version.number() < next.attested || version.number() >= next.versions) {
      return Refusal(manifest,
                     "attests version " + std::to_string(version.number()) + " out of turn");
    }
    next.attested = version.number() + 1;
  }
  for (const proto::Judgement& judgement : manifest.judgements()) {
    const DeltaId delta = FromProto(judgement.delta());
    RegionStanding& standing = next.standings[delta.region];
    if (delta.incarnation == 0 || delta.incarnation != standing.incarnation ||
        delta.sequence != standing.judged + 1) {
      return Refusal(manifest, "judges delta " + delta.Text() + " out of turn");
    }
    if (judgement.applied() && (!manifest.has_payload() || next.versions == 0)) {
      return Refusal(manifest, "applies delta " + delta.Text() + " without a step");
    }
    ++standing.judged;
  }
  for (const proto::Grant& grant : manifest.grants()) {
    RegionStanding& standing = next.standings[grant.region()];
    if (grant.incarnation() != standing.incarnation + 1) {
      return Refusal(manifest, "grants an incarnation out of turn");
    }
    standing = {.incarnation = grant.incarnation(), .nonce = grant.nonce()};
  }
  ++next.size;
  next.head = digest;
  return AdvanceHistory(next, manifest);
}

Progress After(Progress progress, const proto::Manifest& manifest) {
  if (!manifest.has_payload()) return progress;
  progress.steps += manifest.steps();
  if (manifest.has_restore()) {
    progress.restore = {manifest.version(), manifest.restore().from(),
                        progress.steps - manifest.restore().steps()};
  }
  Unit finest = Unit::kUnknown;
  for (const proto::Judgement& judgement : manifest.judgements()) {
    if (!judgement.applied()) continue;
    progress.tokens += judgement.tokens();
    finest = std::max(finest, UnitNumbered(judgement.tally().counts()));
  }
  if (progress.unit == Unit::kUnknown) progress.unit = finest;
  return progress;
}

// Parsing is most of a start with a long ledger, so it is spread over threads.
class ParsedBatch {
 public:
  static constexpr std::size_t kThreads = 4;
  static constexpr std::size_t kPartEntries = 1024;
  struct Parsed {
    proto::Manifest* manifest = nullptr;  // Null if it is malformed.
    Digest digest;
  };

  // At most kThreads * kPartEntries.
  explicit ParsedBatch(std::span<const std::string> stored) : parsed_(stored.size()) {
    ParallelFor(kThreads, (stored.size() + kPartEntries - 1) / kPartEntries, [&](std::size_t part) {
      const std::size_t end = std::min(stored.size(), (part + 1) * kPartEntries);
      for (std::size_t at = part * kPartEntries; at < end; ++at) {
        auto* manifest = google::protobuf::Arena::CreateMessage<proto::Manifest>(&arenas_.at(part));
        if (!manifest->ParseFromString(stored[at])) return;
        parsed_[at] = {manifest, DigestOf(AsBytes(stored[at]))};
      }
    });
  }

  [[nodiscard]] const std::vector<Parsed>& entries() const { return parsed_; }

 private:
  std::array<google::protobuf::Arena, kThreads> arenas_;
  std::vector<Parsed> parsed_;
};

}  // namespace

VersionNumber LedgerTip::Replaced() const {
  return versions - 1 == restored_at ? restored_from : VersionNumber(versions - 1);
}

Result<LedgerTip> LedgerTip::After(const proto::Manifest& manifest) const {
  LedgerTip next = *this;
  HW_TRY(Advance(next, manifest, DigestOf(manifest)));
  return next;
}

Status Ledger::Load(std::span<const std::string> manifests, ManifestSource source,
                    const std::function<void(const proto::Manifest&)>& visit) {
  HW_CHECK(size() == 0);
  source_ = std::move(source);
  const auto parse_from = [manifests](std::size_t first) {
    return std::make_unique<ParsedBatch>(manifests.subspan(
        first,
        std::min(manifests.size() - first, ParsedBatch::kThreads * ParsedBatch::kPartEntries)));
  };
  LedgerTip trial;
  std::future<std::unique_ptr<ParsedBatch>> next;  // Parsed while the one before it is taken.
  while (size() < manifests.size()) {
    const std::unique_ptr<ParsedBatch> batch = next.valid() ? next.get() : parse_from(0);
    if (const std::size_t end = size() + batch->entries().size(); end < manifests.size()) {
      next = std::async(std::launch::async, parse_from, end);
    }
    for (const auto& [manifest, digest] : batch->entries()) {
      if (manifest == nullptr) return Error{ErrorCode::kCorrupt, "it is malformed"};
      HW_TRY(Advance(trial, *manifest, digest));
      Take(*manifest, manifests[size()], digest);
      if (visit) visit(*manifest);
    }
  }
  return {};
}

Status Ledger::Admits(const proto::Manifest& manifest) const {
  const Result<LedgerTip> next = tip_.After(manifest);
  return next.ok() ? Status() : next.error();
}

void Ledger::Append(const proto::Manifest& manifest) {
  const std::string bytes = manifest.SerializeAsString();
  Take(manifest, bytes, DigestOf(AsBytes(bytes)));
}

void Ledger::Take(const proto::Manifest& manifest, const std::string& bytes, const Digest& digest) {
  const LedgerIndex index = manifest.index();
  if (manifest.has_payload() && (!version() || IndexOf(*version()) + 1 != index)) {
    version_runs_[manifest.version()] = index;
  }
  HW_CHECK(Advance(tip_, manifest, digest).ok());
  if (index == 1) origin_ = digest;
  health_.Take(manifest);
  if (manifest.has_restore()) restores_.push_back(manifest.version());
  if (manifest.rule().outage() > 0 && !manifest.has_restore()) {
    last_outage_ = {manifest.version(), manifest.rule().outage()};
    for (const proto::Judgement& judgement : manifest.judgements()) {
      if (judgement.applied()) last_outage_.regions.insert(judgement.delta().region());
    }
  }
  for (const proto::Version& version : manifest.attested()) {
    attested_.resize(version.number());
    attested_.push_back(FromProto(version.digest()));
  }

  const Progress before = progress();
  if ((index - 1) % kBlockEntries == 0) progress_before_.push_back(before);
  recent_.push_back({bytes, After(before, manifest)});
  if (source_ && recent_.size() > kRecentEntries) {
    if (version() && IndexOf(*version()) == index - kRecentEntries)
      newest_version_ = std::move(recent_.front());
    recent_.pop_front();
  }

  for (const proto::Judgement& judgement : manifest.judgements()) {
    const proto::DeltaId& delta = judgement.delta();
    auto& [applied, refusals, starts] = verdicts_[{delta.region(), delta.incarnation()}];
    applied.push_back(judgement.applied());
    fp32_tensors_ = std::max(fp32_tensors_, judgement.tally().fp32_tensors());
    if (judgement.cause() != proto::Judgement::STALE)
      refusals[delta.sequence()] = VerdictOf(judgement);
    if (starts.empty() || index - starts.back().second >= kBlockEntries) {
      starts.emplace_back(delta.sequence(), index);
    }
  }
  if (manifest.has_model()) {
    layout_ = std::make_shared<const Layout>(*Layout::Of(FromProto(manifest.model())));
    constants_ = ConstantsOf(layout_->tensors());
  } else if (manifest.has_constants() && TakesConstants()) {
    std::ranges::move(ConstantsOf(FromProto(manifest.constants())), std::back_inserter(constants_));
  }
}

std::vector<TensorSpec> Ledger::TensorsToExport() const {
  std::vector<TensorSpec> tensors = layout_->tensors();
  if (fp32_tensors_ <= CountFp32(tensors)) return tensors;
  for (TensorSpec& tensor : tensors) {
    if (!tensor.buffer && tensor.dtype != DType::kInt64) tensor.dtype = DType::kFloat32;
  }
  return tensors;
}

std::uint64_t Ledger::size() const { return tip_.size; }

Digest Ledger::head() const { return tip_.head; }

const Ledger::Entry* Ledger::Recent(LedgerIndex index) const {
  HW_CHECK(index >= 1 && index <= size());
  if (size() - index < recent_.size()) return &recent_[recent_.size() - 1 - (size() - index)];
  return version() && IndexOf(*version()) == index ? &newest_version_ : nullptr;
}

Result<std::string> Ledger::ReadBytes(LedgerIndex index) const {
  if (const Entry* recent = Recent(index)) return recent->manifest;
  const std::uint64_t first = index - (index - 1) % kBlockEntries;
  if (cached_first_ != first || cached_[index - first].empty()) {
    cached_ = source_(first, kBlockEntries);
    cached_first_ = first;
  }
  if (!cached_[index - first].empty()) return cached_[index - first];
  unreadable_.insert(index);
  return Error{
      ErrorCode::kCorrupt,
      "entry " + std::to_string(index) +
          " of the ledger is damaged on this hub's disk, until it is repaired from the others"};
}

Result<proto::Manifest> Ledger::Read(LedgerIndex index) const {
  const Result<std::string> bytes = ReadBytes(index);
  HW_TRY(bytes);
  proto::Manifest manifest;
  HW_CHECK(manifest.ParseFromString(*bytes));
  return manifest;
}

proto::Manifest Ledger::at(LedgerIndex index) const {
  Result<proto::Manifest> manifest = Read(index);
  if (manifest.ok()) return *std::move(manifest);
  spdlog::critical("{}", manifest.error().message);
  std::_Exit(EXIT_FAILURE);
}

std::optional<Digest> Ledger::Attested(VersionNumber version) const {
  if (version >= attested_.size() || attested_[version] == Digest()) return std::nullopt;
  return attested_[version];
}

std::optional<VersionNumber> Ledger::version() const {
  if (tip_.versions == 0) return std::nullopt;
  return tip_.versions - 1;
}

std::shared_ptr<const Layout> Ledger::layout() const { return layout_; }

LedgerIndex Ledger::IndexOf(VersionNumber version) const {
  HW_CHECK(version < tip_.versions);
  const auto& [first_version, first_index] = *std::prev(version_runs_.upper_bound(version));
  return first_index + (version - first_version);
}

Result<LedgerIndex> Ledger::IndexOf(const DeltaId& delta) const {
  if (const Verdict verdict = Lookup(delta);
      verdict == Verdict::kPending || verdict == Verdict::kRefusedClosed) {
    return LedgerIndex();
  }
  const auto& starts = verdicts_.at({delta.region, delta.incarnation}).starts;
  const auto after = std::ranges::upper_bound(starts, std::pair(delta.sequence, UINT64_MAX));
  for (LedgerIndex index = std::prev(after)->second;; ++index) {
    const auto manifest = Read(index);
    HW_TRY(manifest);
    for (const proto::Judgement& judgement : manifest->judgements()) {
      if (FromProto(judgement.delta()) == delta) return index;
    }
  }
}

Result<Progress> Ledger::ProgressAt(VersionNumber version) const {
  const std::uint64_t last = IndexOf(version);
  if (const Entry* recent = Recent(last)) return recent->progress;
  const std::uint64_t block = (last - 1) / kBlockEntries;
  Progress progress = progress_before_[block];
  for (LedgerIndex index = block * kBlockEntries + 1; index <= last; ++index) {
    const Result<proto::Manifest> manifest = Read(index);
    HW_TRY(manifest);
    progress = After(progress, *manifest);
  }
  return progress;
}

RegionStanding Ledger::standing(RegionId region) const {
  const auto found = tip_.standings.find(region);
  return found == tip_.standings.end() ? RegionStanding{} : found->second;
}

Verdict Ledger::Lookup(const DeltaId& delta) const {
  const auto judged = verdicts_.find({delta.region, delta.incarnation});
  if (judged != verdicts_.end() && delta.sequence >= 1 &&
      delta.sequence <= judged->second.applied.size()) {
    if (judged->second.refusals.contains(delta.sequence))
      return judged->second.refusals.at(delta.sequence);
    return judged->second.applied[delta.sequence - 1] ? Verdict::kApplied : Verdict::kRefusedStale;
  }
  const bool closed = delta.incarnation < standing(delta.region).incarnation;
  return closed ? Verdict::kRefusedClosed : Verdict::kPending;
}

Digest DigestOf(const proto::Manifest& manifest) {
  return DigestOf(AsBytes(manifest.SerializeAsString()));
}

}  // namespace headwater
