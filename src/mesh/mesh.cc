#include "mesh/mesh.h"

#include <atomic>
#include <bitset>
#include <mutex>
#include <thread>

#include "base/check.h"
#include "base/thread_name.h"
#include "mesh/sessions.h"

namespace headwater {
namespace {

// Its header, its frame, TLS and the credit for it.
constexpr double kBytesPerParcel = 175;

std::uint64_t MaskOf(const std::vector<RegionId>& regions) {
  std::bitset<kMaxRegions> mask;
  for (const RegionId region : regions) mask.set(region);
  return mask.to_ullong();
}

class SocketMesh final : public Mesh {
 public:
  SocketMesh(const ClusterConfig& config, RegionId self, MeshPlace place, const TlsContext& tls,
             Receivers receivers)
      : self_(self),
        receivers_(std::move(receivers)),
        sessions_(io_, config, self, place, tls,
                  {.on_item = [this](Item item) { Deliver(std::move(item)); },
                   .on_link =
                       [this](const LinkState& link) {
                         bytes_per_s_ = link.bytes_per_s;
                         live_backlog_bytes_ = link.live_backlog_bytes;
                       },
                   .on_report =
                       [this](MeshReport report) {
                         const std::scoped_lock lock(mutex_);
                         was_linked_ = was_linked_ || !report.isolated;
                         cut_off_ = was_linked_ && report.isolated;
                         relayed_ = !report.relayed.empty();
                         no_route_ = MaskOf(report.unreachable) &
                                     (~MaskOf(report.relayed) | MaskOf(report.far));
                         report_ = std::move(report);
                       }}) {}

  ~SocketMesh() override {
    io_.stop();
    if (thread_.joinable()) thread_.join();
  }

  Status Run(const TlsContext& tls, const std::string& address) {
    auto listener = Listener::Open(
        io_, tls, address,
        [this](std::shared_ptr<Channel> channel) { sessions_.Accept(std::move(channel)); },
        [this] { return sessions_.AdmitHandshake(); });
    if (!listener.ok()) return listener.error();
    listener_ = *std::move(listener);
    thread_ = std::thread([this] {
      NameThisThread("mesh");
      io_.run();
    });
    return {};
  }

  void Send(RegionId to, std::string message) override {
    const bool small = message.size() <= kSmallMessageBytes;
    Post({.origin = self_,
          .target = to,
          .priority = small ? wire::SMALL_MESSAGE : wire::LARGE_MESSAGE,
          .body = MakeBlob(CopyBytes(AsBytes(message)))});
  }

  void Send(RegionId to, Parcel parcel) override {
    HW_CHECK(parcel.header.size() <= kMaxParcelHeaderBytes);
    Post({.origin = self_,
          .target = to,
          .priority = parcel.lane == Lane::kLive ? wire::LIVE : wire::CATCH_UP,
          .order = parcel.order,
          .group = parcel.group,
          .header = std::move(parcel.header),
          .body = parcel.body ? std::move(parcel.body) : MakeBlob({})});
  }

  void Cancel(std::uint64_t group) override { Submit(group); }
  void Reorder(std::uint64_t group, std::uint64_t order) override {
    Submit(Sessions::Order{group, order});
  }
  void SetShare(double share) override { Submit(Sessions::Share{share}); }
  void Charge(double bytes) override { Submit(Sessions::Charge{bytes}); }
  void SetRank(std::uint64_t rank) override { Submit(Sessions::Rank{rank}); }

  [[nodiscard]] LinkState link() const override {
    return {bytes_per_s_, live_backlog_bytes_, cut_off_, no_route_, kBytesPerParcel, relayed_};
  }

  void Reconfigure(const ClusterConfig& config) override {
    Submit(std::make_shared<const ClusterConfig>(config));
  }

  [[nodiscard]] MeshReport report() const override {
    const std::scoped_lock lock(mutex_);
    return report_;
  }

 private:
  void Post(Item item) {
    HW_CHECK(item.target != self_);
    Submit(std::move(item));
  }

  // A burst of calls wakes the mesh's thread once.
  void Submit(Sessions::Request request) {
    const std::scoped_lock lock(mutex_);
    requests_.push_back(std::move(request));
    if (requests_.size() == 1) asio::post(io_, [this] { sessions_.Submit(TakeRequests()); });
  }

  std::vector<Sessions::Request> TakeRequests() {
    const std::scoped_lock lock(mutex_);
    return std::exchange(requests_, {});
  }

  void Deliver(Item item) const {
    if (!item.is_message()) {
      receivers_.on_parcel(item.origin, std::move(item.header), std::move(item.body));
      return;
    }
    receivers_.on_message(item.origin, TextOf(*item.body));
  }

  RegionId self_;
  Receivers receivers_;
  std::atomic<double> bytes_per_s_;
  std::atomic<std::uint64_t> live_backlog_bytes_;
  std::atomic<bool> cut_off_ = false;
  std::atomic<std::uint64_t> no_route_ = 0;
  std::atomic<bool> relayed_ = false;
  mutable std::mutex mutex_;
  bool was_linked_ = false;
  MeshReport report_;
  std::vector<Sessions::Request> requests_;
  asio::io_context io_{1};
  Sessions sessions_;
  std::unique_ptr<Listener> listener_;
  std::thread thread_;
};

}  // namespace

Result<std::unique_ptr<Mesh>> Mesh::Start(const ClusterConfig& config, RegionId self,
                                          TlsContext tls, Receivers receivers, MeshPlace place) {
  HW_CHECK(place.stripe < config.stripes);
  HW_CHECK(self < config.regions.size());
  const RegionConfig& region = config.regions[self];
  HW_CHECK(place.machine < region.machines.size());
  const Identity& identity = tls.identity();
  if (identity.role != Role::kHub || identity.region != region.name || identity.run != config.run) {
    return Error{ErrorCode::kInvalid, std::string("the credential is for a ") +
                                          (identity.role == Role::kHub ? "hub" : "site") + " of '" +
                                          identity.region + "' in run '" + identity.run +
                                          "': use the hub's of '" + region.name + "' in run '" +
                                          config.run + "'"};
  }
  for (const RegionConfig& any : config.regions) {
    if (any.budget_mbit_s > 0) continue;
    return Error{ErrorCode::kInvalid, "region '" + any.name + "' needs a budget_mbit_s above 0"};
  }
  auto mesh = std::make_unique<SocketMesh>(config, self, place, tls, std::move(receivers));
  const MachineConfig& machine = region.machines[place.machine];
  const Status status = mesh->Run(tls, machine.hub_listen.value_or(machine.hub_address));
  if (!status.ok()) return status.error();
  return std::unique_ptr<Mesh>(std::move(mesh));
}

}  // namespace headwater
