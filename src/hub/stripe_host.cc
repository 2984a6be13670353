#include "hub/stripe_host.h"

#include <spdlog/spdlog.h>

#include "base/thread_name.h"
#include "base/try.h"
#include "global/head/bulk_message.h"
#include "hub/copies/borrower.h"
#include "hub/copies/loan.h"
#include "hub/life/crew.h"
#include "store/held_file.h"

namespace headwater {
namespace {

// The other hubs have long given up on one that has not run for this long.
constexpr Duration kStalled = std::chrono::seconds(5);
// A worker keeps no beat, so only its retries wait for a tick.
constexpr Duration kWorkersTick = std::chrono::milliseconds(50);

}  // namespace

StripeHost::StripeHost(const Assignment& assignment, const ClusterConfig& config,
                       Belongings belongings, HubView* head)
    : assignment_(assignment),
      settings_(config),
      head_view_(head),
      store_(std::move(belongings.store)),
      kept_(std::move(belongings.model)),
      kept_rounds_(std::move(belongings.rounds)) {}

Status StripeHost::Open() {
  auto first_weights = ReadFirstWeights();
  HW_TRY(first_weights);
  HW_TRY(OpenSites());
  HW_TRY(OpenMesh());
  MakeStripe(*std::move(first_weights));
  return {};
}

Status StripeHost::OpenSites() {
  const HubOptions& options = assignment_.options;
  sites_.reset();
  readers_ = std::make_unique<ReaderService>(head_view_, static_cast<StripeView&>(*this),
                                             *options.live->get());
  sites_ = std::make_unique<regional::StripeService>(
      settings_, options.self,
      regional::StripeService::Options{
          .stripe = assignment_.stripe,
          .send = [this](const proto::RegionReport& report) { Report(report); },
          .wake = [this] { Wake(); },
          .on_reader = std::bind_front(&ReaderService::Serve, readers_.get()),
          .kept = kept_rounds_});
  return sites_->Listen(options.tls, options.site_listen(), assignment().site_address());
}

void StripeHost::MakeStripe(GivenStart first_weights) {
  while (queues_.size() < kQueues) queues_.emplace_back(1);
  ClusterConfig settings = settings_;
  settings.regions = config_->regions;
  stripe_ = std::make_unique<Stripe>(
      settings,
      StripeOptions{assignment_.options.self, assignment_.stripe, std::move(first_weights),
                    std::move(kept_), ReadHeld(FileSystem::Real(), store_->folder())},
      StripePorts{*mesh_, store_->payloads(), sites_->vectors(), *this, *spdlog::default_logger(),
                  Clock::now},
      [this](const proto::StripeReport& report) { Report(report); });
}

void StripeHost::Renew() {
  renewal_ = std::async(std::launch::async, [this] { return DoRenew(); });
}

Status StripeHost::RunOnControl(std::function<void()> event) {
  const auto ran = std::make_shared<std::promise<void>>();
  const std::future<void> done = ran->get_future();
  Control([ran, event = std::move(event)] {
    event();
    ran->set_value();
  });
  while (done.wait_for(kTick) != std::future_status::ready) {
    if (control_.stopped()) return Error{ErrorCode::kCancelled, "the hub is stopping"};
  }
  return {};
}

Status StripeHost::DoRenew() {
  // A head's write may wait for the next worker, and `status` must be answered meanwhile.
  // The readers' connections end first, and their holds must not end with them.
  HW_TRY(RunOnControl([this] { stripe_->versions().Inherit(stripe_->versions().Held()); }));
  StopAskers();
  const Status retired = RunOnControl([this] {
    OnShiftEnds();
    stripe_->Retire();
    retired_ = std::move(stripe_);
    ++shift_;
  });
  HW_TRY(retired);
  StopJobs();
  OnSitesStopped();
  queues_.clear();
  kept_ = std::exchange(retired_, nullptr)->TakeModel();
  closing_ = false;
  auto first_weights = ReadFirstWeights();
  HW_TRY(first_weights);
  HW_TRY(OpenSites());
  Control([this, first_weights = *std::move(first_weights)] { MakeStripe(first_weights); });
  StartBorrowing();
  return {};
}

std::optional<Status> StripeHost::TakeRenewal() {
  if (!renewing() || renewal_.wait_for(Duration()) != std::future_status::ready)
    return std::nullopt;
  return renewal_.get();
}

Belongings StripeHost::Surrender() {
  Stop();
  if (retired_) stripe_ = std::move(retired_);
  if (stripe_) kept_ = stripe_->TakeModel();
  return {std::move(store_), std::move(kept_), kept_rounds_};
}

void StripeHost::SetAddresses(std::vector<std::string> addresses) {
  const std::scoped_lock lock(addresses_mutex_);
  addresses_ = std::move(addresses);
}

std::vector<std::string> StripeHost::addresses() const {
  const std::scoped_lock lock(addresses_mutex_);
  return addresses_;
}

HubStatus StripeHost::status() {
  HubStatus status = OwnStatus();
  status.mesh = mesh_->report();
  if (const std::optional<Error> stall = Stall()) {
    status.stalled = true;
    status.voting = false;
    status.leader.reset();
    status.version_age_s += ToSeconds(since_tick());
    status.waiting_for = stall->message;
  }
  return status;
}

// Ticks queue behind arrivals, so dropping these while ticks are late bounds the queue. They are
// made up for like those of a broken connection.
Status StripeHost::OpenMesh() {
  const auto deliver = [this](RegionId from, const std::string& bytes) {
    proto::HubMessage parsed;
    if (!parsed.ParseFromString(bytes)) return;
    if (stripe_) stripe_->OnMessage(from, parsed);
    OnMessage(from, parsed);
  };
  Mesh::Receivers receivers{
      .on_message =
          [this, deliver](RegionId from, std::string message) {
            // These pass the control thread by, so that a hub whose disk hangs can say so.
            if (Survey::Owns(message)) return assignment_.monitor.OnMessage(from, message);
            if (stalled()) return;
            Control([deliver, from, bytes = std::move(message)] { deliver(from, bytes); });
          },
      .on_parcel =
          [this, deliver](RegionId from, std::string header, Blob body) {
            if (stalled()) return;
            Control([this, deliver, from, header = std::move(header), body = std::move(body)] {
              if (IsBulkMessage(header)) return deliver(from, TextOf(*body));
              if (stripe_) stripe_->OnParcel(from, header, body);
            });
          }};
  const HubOptions& options = assignment_.options;
  auto mesh = Mesh::Start(*config_, options.self, options.tls, std::move(receivers),
                          {.stripe = assignment_.stripe, .machine = options.machine});
  HW_TRY(mesh);
  mesh_ = *std::move(mesh);
  return {};
}

void StripeHost::Run() {
  ticked_at_ = Clock::now();
  Tick();
  control_thread_ = std::thread([this] {
    NameThisThread("control");
    try {
      control_.run();
    } catch (const WriteAbandoned&) {
      spdlog::warn("stopping without a write that didn't complete; nobody was told of it");
    }
  });
  StartBorrowing();
}

void StripeHost::StartBorrowing() {
  if (!assignment_.options.has_spares()) return;
  const OnStripe on_stripe = [this](const std::function<void(Stripe&)>& call) {
    const auto run = [this, call]() -> Status {
      if (!stripe_) return Error{ErrorCode::kUnavailable, "its shift is over"};
      call(*stripe_);
      return {};
    };
    return Ask(run).ok();
  };
  borrower_ = std::jthread(Borrow, assignment_.stripe, on_stripe, std::ref(assignment_.peers));
}

// The entries come first, so that the list has every version that they name.
std::optional<CopyNews> StripeHost::News(StripeId stripe, LedgerIndex first_entry) {
  if (stripe != assignment_.stripe) return std::nullopt;
  Result<std::vector<std::string>> manifests = std::vector<std::string>();
  if (head_view_ != nullptr) manifests = head_view_->Manifests(first_entry, Loan::kEntriesAtOnce);
  const auto list = Ask([this]() -> Result<std::optional<CopyList>> {
    return stripe_ ? stripe_->ListForCopy() : std::nullopt;
  });
  if (!manifests.ok() || !list.ok() || !*list) return std::nullopt;
  return CopyNews{list->value(), *std::move(manifests)};
}

std::uint64_t StripeHost::origin() const {
  if (head_view_ == nullptr) return 0;
  const Result<std::uint64_t> origin = head_view_->Origin();
  return origin.ok() ? *origin : 0;
}

void StripeHost::Stop() {
  if (store_) store_->journal().StopRetrying();
  control_.stop();
  if (control_thread_.joinable()) control_thread_.join();
  if (renewing()) renewal_.wait();
  StopAskers();
  StopJobs();
}

void StripeHost::StopAskers() {
  closing_ = true;
  borrower_ = {};
  if (readers_) readers_->Stop();
}

void StripeHost::StopJobs() {
  for (asio::thread_pool& queue : queues_) queue.stop();
  for (asio::thread_pool& queue : queues_) queue.join();
  if (sites_) sites_->Stop();
}

Result<GivenStart> StripeHost::ReadFirstWeights() const {
  const auto past_them = [](const StoredPayload& stored) { return stored.id.version > 1; };
  const GivenWeights& given = assignment_.options.first_weights;
  if (given.name.empty() || std::ranges::any_of(store_->payloads().List(), past_them)) {
    return GivenStart();
  }
  return given.read(assignment_.stripe);
}

void StripeHost::TickAll() {
  if (stripe_) stripe_->OnTick();
  OnTick();
}

void StripeHost::SettleAll() {
  do {
    if (stripe_) stripe_->Settle();
  } while (Settle());
}

void StripeHost::Wake() {
  if (woken_.exchange(true)) return;
  Control([this] {
    woken_ = false;
    TickAll();
  });
}

void StripeHost::Post(Queue queue, std::function<void()> job, std::function<void()> done) {
  asio::post(queues_.at(static_cast<std::size_t>(queue)),
             [this, shift = shift_, job = std::move(job), done = std::move(done)]() mutable {
               job();
               job_ends_.Add([this, shift, done = std::move(done)] {
                 if (shift != shift_) return;
                 done();
                 if (stripe_) stripe_->Settle();
               });
               Control([this] { job_ends_.Run(); });
             });
}

Status StripeHost::ReadValues(const proto::Question::Pull& pull, const Sink& take) {
  const auto recipe =
      Ask([this, version = pull.version()] { return stripe_->versions().Open(version); });
  HW_TRY(recipe);
  const Layout& layout = *(*recipe)->layout;
  const Vectors vectors = pull.momentum() ? Vectors::kBoth : Vectors::kWeights;
  const std::uint64_t skip = std::min(pull.skip(), 2 * layout.values()) * sizeof(float);
  std::uint32_t shard = 0;
  while (shard < layout.shards() && ShardBytes(layout.shard(shard).end(), vectors) <= skip) ++shard;
  while (shard < layout.shards()) {
    const auto promise = std::make_shared<std::promise<Result<Shards>>>();
    Control([this, recipe = *recipe, shard, vectors, promise] {
      stripe_->versions().Read(recipe, shard, vectors, [promise](Result<Shards> read) {
        promise->set_value(std::move(read));
      });
    });
    const Result<Shards> read = Await(promise->get_future());
    HW_TRY(read);
    for (const Blob& bytes : *read) {
      const std::uint64_t before = ShardBytes(layout.shard(shard++).first, vectors);
      const ByteView values = ByteView(*bytes).subspan(skip - std::min(skip, before));
      HW_TRY(take(values));
    }
  }
  return {};
}

Result<StripeView::Held> StripeHost::Hold(std::uint64_t version) {
  const auto recipe = Ask([this, version] { return stripe_->versions().Hold(version); });
  HW_TRY(recipe);
  const std::scoped_lock lock(held_mutex_);
  const auto held =
      Ask([this]() -> Result<std::vector<std::uint64_t>> { return stripe_->versions().Held(); });
  HW_TRY(held);
  // On a full disk, the hold still lasts for as long as this process. Each renewal tries again.
  if (*held != held_on_disk_ && WriteHeld(FileSystem::Real(), store_->folder(), *held).ok())
    held_on_disk_ = *held;
  return Held(*recipe);
}

void StripeHost::Tick() {
  ticker_.expires_after(assignment_.stripe == 0 ? kTick : kWorkersTick);
  ticker_.async_wait([this](const asio::error_code& error) {
    if (error) return;
    ticked_at_ = Clock::now();
    FollowConfig();
    if (stripe_) TimeVersions();
    TickAll();
    SettleAll();
    Tick();
  });
}

void StripeHost::TimeVersions() {
  last_cut_ = stripe_->last_cut();
  const std::uint64_t version = stripe_->book().version().value_or(0);
  if (version_.exchange(version) == version) return;
  const Instant now = Clock::now();
  version_gap_ = now - std::exchange(version_at_, now);
}

Motion StripeHost::motion() const {
  const MeshReport report = mesh_->report();
  return {version_, version_gap_, report.parcel_bytes_out + report.parcel_bytes_in, last_cut_};
}

void StripeHost::FollowConfig() {
  std::shared_ptr<const ClusterConfig> newest = assignment_.options.live->get();
  if (newest == config_) return;
  config_ = std::move(newest);
  mesh_->Reconfigure(*config_);
  if (stripe_) stripe_->SetRegions(config_->regions);
  SetRegions(config_->regions);
}

bool StripeHost::stalled() const { return since_tick() > kStalled; }

std::optional<Error> StripeHost::Stall() const {
  if (const std::string trouble = store_->journal().trouble(); !trouble.empty()) {
    return Error{ErrorCode::kUnavailable, "the hub waits for its disk to take writes: " + trouble};
  }
  if (control_.stopped()) return Error{ErrorCode::kUnavailable, "the hub is stopping"};
  if (!stalled()) return std::nullopt;
  const std::string missing = MissingStripes(assignment_.peers.holders(), "");
  if (head_view_ != nullptr && !missing.empty()) return Error{ErrorCode::kUnavailable, missing};
  return Error{ErrorCode::kUnavailable, "the hub's disk hangs, or its machine is overloaded"};
}

}  // namespace headwater
