// Plays a region's sites to a running hub. They send updates that were coded in advance, and throw
// the models away, so they cost only their TLS. A real client costs more than the hub does.
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>

#include <CLI/CLI.hpp>
#include <atomic>
#include <deque>
#include <random>

#include "base/convert.h"
#include "base/digest.h"
#include "base/parallel.h"
#include "base/runs.h"
#include "base/try.h"
#include "bench.h"
#include "client/site/hub_link.h"

namespace headwater::bench {
namespace {

constexpr std::size_t kUpdates = 3;
constexpr float kWeightSize = 0.02F;
constexpr float kUpdateSize = 1e-4F;

struct Settings {
  HubAddress hub;
  std::uint64_t values = 0;
  std::uint32_t sites = 12;
  std::uint32_t ranks = 4;
  std::uint32_t tensor_parallel = 0;  // Zero gives each rank one range of the vector.
  std::uint32_t stripes = 1;
  double bits = 5;
  double step_s = 0.4;
};

Range ChunkOf(const Range& whole, std::uint64_t index, std::uint64_t chunks) {
  const std::uint64_t first = whole.count * index / chunks;
  return {whole.first + first, whole.count * (index + 1) / chunks - first};
}

// As torchtitan splits a transformer. Tensor parallelism takes columns of two matrices in seven and
// rows of the others, and FSDP takes rows of what is left.
Share ShareOf(const Settings& settings, const Layout& layout, std::uint32_t rank) {
  const std::uint32_t ways = settings.tensor_parallel;
  const std::size_t tensors = layout.tensors().size();
  if (ways == 0) return {ChunkOf({0, layout.tensor(tensors - 1).end()}, rank, settings.ranks)};
  Share share;
  for (std::size_t index = 0; index < tensors; ++index) {
    const Range tensor = layout.tensor(index);
    Range rows{0, layout.tensors()[index].shape[0]};
    const std::uint64_t width = tensor.count / rows.count;
    Range columns{0, width};
    Range& split = index % 7 == 2 || index % 7 == 3 ? columns : rows;
    split = ChunkOf(split, rank % ways, ways);
    rows = ChunkOf(rows, rank / ways, settings.ranks / ways);
    for (std::uint64_t row = rows.first; row < rows.end(); ++row) {
      share.Append({tensor.first + row * width + columns.first, columns.count});
    }
  }
  return share;
}

// What the same rank of every site sends.
class Recording {
 public:
  Recording(const Settings& settings, const Layout& layout, std::uint32_t rank)
      : holds(ShareOf(settings, layout, rank)), parameter_values_(layout.parameter_values()) {
    for (StripeId stripe = 0; stripe < settings.stripes; ++stripe) {
      const Range within = layout.StripeValues(stripe, settings.stripes);
      const std::vector<HeldRun> own = HeldRunsOf(holds.Within(within), parameter_values_);
      if (own.empty() && stripe != 0) continue;
      parts.stripes.push_back(stripe);
      parts.values.push_back(within);
      for (const HeldRun& run : own) runs_.push_back({run.range.first, run.values()});
    }
    while (updates.size() < kUpdates) updates.push_back(Noise({settings.bits}, kUpdateSize));
  }

  [[nodiscard]] std::shared_ptr<const CodedVector> Noise(Codec codec, float size) const {
    static const std::vector<float> normal = [] {
      std::mt19937 random(1);
      std::vector<float> values(256 * kRunValues);
      for (float& value : values) value = std::normal_distribution<float>()(random);
      return values;
    }();
    const std::uint64_t seed = RandomNonce();
    const auto vector = std::make_shared<CodedVector>(runs_, parameter_values_, codec);
    ParallelFor(Cores(), runs_.size(), [&](std::size_t index) {
      const std::uint64_t from =
          DigestOfParts(std::array{Digest{seed, index}}).low % (normal.size() - kRunValues);
      std::vector<float> run(runs_[index].count);
      for (std::size_t at = 0; at < run.size(); ++at) run[at] = size * normal[from + at];
      vector->Set(index, run);
    });
    return vector;
  }

  Share holds;
  StripeParts parts;
  std::vector<std::shared_ptr<const CodedVector>> updates;

 private:
  std::uint64_t parameter_values_;
  std::vector<Range> runs_;
};

class Rank final : HubLink::Handler {
 public:
  Rank(const Settings& settings, const TlsContext& tls, proto::Hello hello,
       const Recording& recording, std::atomic<std::uint64_t>& folded)
      : settings_(settings),
        hello_(std::move(hello)),
        recording_(recording),
        folded_(folded),
        link_(tls, *AddressBook::Parse(settings.hub.address), *this) {
    link_.Start();
  }

 private:
  proto::Hello Hello() override { return hello_; }
  proto::Heartbeat Heartbeat() override {
    proto::Heartbeat heartbeat;
    heartbeat.set_step_seconds(settings_.step_s);
    return heartbeat;
  }
  [[nodiscard]] const StripeParts& parts() const override { return recording_.parts; }
  [[nodiscard]] bool TakesModel(std::size_t /*part*/) const override { return true; }
  void OnSent(std::uint64_t /*done_bytes*/, std::uint64_t /*total_bytes*/) override {}
  void OnConnected() override {}
  void OnDisconnect(const Error& error, bool /*for_good*/) override {
    if (version_) spdlog::warn("site {} lost the hub: {}", hello_.name(), error.message);
  }

  Status OnFrame(std::size_t part, const proto::ToSite& frame, ByteView /*body*/) override {
    if (frame.has_refusal()) return link_.OnRefusal(frame.refusal());
    if (frame.has_welcome()) link_.OnWelcome(frame.welcome());
    if (frame.has_model() && part == 0) OnModel(frame.model());
    if (frame.has_ask()) Give();
    if (frame.has_call()) Offer();
    if (frame.has_credit() && !frame.credit().skip()) {
      link_.SendChunks(recording_.updates[RandomNonce() % kUpdates]);
    }
    if (frame.receipt().has_delta() && hello_.rank() == 0) ++folded_;
    return {};
  }

  void OnModel(const proto::Model& model) {
    version_ = model.label().version().number();
    if (hello_.name() != "0" || hello_.rank() != 0) return;
    fmt::print("{} {} {}\n", model.label().round(), *version_, folded_.load());
    std::fflush(stdout);
  }

  void Give() {
    proto::FromSite frame;
    frame.mutable_gift();
    link_.Send(std::move(frame));
    link_.SendChunks(recording_.Noise(kLossless, kWeightSize));
  }

  void Offer() {
    proto::FromSite frame;
    proto::Offer& offer = *frame.mutable_offer();
    offer.set_update(++updates_);
    offer.set_tokens(1000);
    offer.set_steps(2);
    offer.set_base_version(version_.value_or(0));
    offer.set_step_seconds(settings_.step_s);
    link_.Send(std::move(frame));
  }

  const Settings& settings_;
  const proto::Hello hello_;
  const Recording& recording_;
  std::atomic<std::uint64_t>& folded_;
  std::optional<std::uint64_t> version_;
  std::uint64_t updates_ = 0;
  HubLink link_;
};

Status Replay(const Settings& settings) {
  HW_TRY(AddressBook::Parse(settings.hub.address));
  const auto layout = Layout::Of(TransformerOf(settings.values));
  HW_TRY(layout);
  HW_TRY(layout->FitsStripes(settings.stripes));
  std::deque<Recording> recordings;
  while (recordings.size() < settings.ranks) {
    recordings.emplace_back(settings, *layout, recordings.size());
  }
  std::atomic<std::uint64_t> folded = 0;
  std::deque<Rank> ranks;
  for (std::uint32_t index = 0; index < settings.sites * settings.ranks; ++index) {
    const Recording& recording = recordings[index % settings.ranks];
    proto::Hello hello;
    hello.set_name(std::to_string(index / settings.ranks));
    hello.set_rank(index % settings.ranks);
    hello.set_ranks(settings.ranks);
    hello.set_session(RandomNonce());
    *hello.mutable_model() = ToProto(layout->tensors());
    *hello.mutable_holds() = ToProto(recording.holds);
    const auto tls =
        TlsContext::Load(std::filesystem::path(settings.hub.credentials) / (hello.name() + ".pem"));
    HW_TRY(tls);
    ranks.emplace_back(settings, *tls, std::move(hello), recording, folded);
  }
  while (std::getchar() != EOF) {
  }
  return {};
}

int Main(int argc, char** argv) {
  Settings settings;
  CLI::App app(
      "Plays sites to a hub until its input ends. For each model it prints the round, the version "
      "and the updates folded so far.");
  app.add_option("--hub", settings.hub.address)->required();
  app.add_option("--credentials", settings.hub.credentials, "A folder with 0.pem, 1.pem and so on")
      ->required();
  app.add_option("--values", settings.values)->required()->check(CLI::PositiveNumber);
  app.add_option("--sites", settings.sites)->check(CLI::PositiveNumber);
  app.add_option("--ranks", settings.ranks, "Of each site")->check(CLI::PositiveNumber);
  app.add_option("--tensor-parallel", settings.tensor_parallel, "It must divide --ranks");
  app.add_option("--stripes", settings.stripes, "The hub's")->check(CLI::PositiveNumber);
  app.add_option("--bits", settings.bits, "The hub's lan_bits");
  app.add_option("--step-s", settings.step_s)->check(CLI::PositiveNumber);
  CLI11_PARSE(app, argc, argv);
  spdlog::set_default_logger(spdlog::stderr_logger_mt("replay"));
  const Status status = Replay(settings);
  if (!status.ok()) spdlog::error("{}", status.error().message);
  return status.ok() ? 0 : 1;
}

}  // namespace
}  // namespace headwater::bench

int main(int argc, char** argv) {  // NOLINT(bugprone-exception-escape)
  return headwater::bench::Main(argc, argv);
}
