#include "hub/running_worker.h"

#include "base/try.h"
#include "hub/machines/witnesses.h"

namespace headwater {
namespace {

using Frame = proto::PeerFrame;

class RunningWorker final : public StripeHost {
 public:
  RunningWorker(const Assignment& assignment, std::unique_ptr<Store> store, Peers::Offer head)
      : StripeHost(assignment, head.config, std::move(store), nullptr),
        head_(head.head),
        link_(std::move(head.link)) {}

  ~RunningWorker() override {
    link_->End({ErrorCode::kCancelled, "the worker stops"});
    link_->Receive(nullptr);
    Stop();
  }

  Status Start() {
    const HubOptions& options = assignment().options;
    HW_TRY(Open({options.machines()[head_].site_address}));
    sites().Serve();
    Frame ready;
    ready.mutable_ready()->set_first_weights(options.first_weights.name);
    ready.mutable_ready()->set_witnessed(WitnessedStamp(options.runtime_dir));
    ready.mutable_ready()->set_witnessed_entries(WitnessedEntries(options.runtime_dir, head_));
    link_->Send(ready);
    link_->Receive(std::bind_front(&RunningWorker::OnFrame, this));
    Run();
    return {};
  }

  std::optional<Ending> Poll() override {
    const std::optional<Error> ended = link_->ended();
    if (!ended) return std::nullopt;
    return Ending{"the link to the head ended: " + ended->message};
  }

  void Leave() override {
    // A head that still lacks another stripe reads nothing, and has no work to finish.
    if (!ordered_) return link_->End({ErrorCode::kCancelled, "this machine was asked to stop"});
    Frame frame;
    frame.set_leaving(true);
    link_->Send(frame);
  }

 private:
  void Report(const proto::StripeReport& report) override {
    Frame frame;
    *frame.mutable_global_report() = report;
    link_->Send(frame);
  }

  void Report(const proto::RegionReport& report) override {
    Frame frame;
    *frame.mutable_region_report() = report;
    link_->Send(frame);
  }

  HubStatus OwnStatus() override {
    HubStatus status = MachineStatusOf(assignment().options, assignment().peers);
    status.link_mbit_s = mesh().link().bytes_per_s * 8 / 1e6;
    return status;
  }

  Status OnFrame(Frame frame) {
    ordered_ = true;
    switch (frame.kind_case()) {
      case Frame::kRegionOrder:
        return sites().OnOrder(frame.region_order());
      case Frame::kGlobalOrders:
        return Relay(std::move(*frame.mutable_global_orders()),
                     [this](const auto& orders) { global().OnOrders(orders); });
      case Frame::kStamp:
        HW_TRY(Witness(assignment().options.runtime_dir, head_, frame.stamp(), frame.entries()));
        link_->Send(frame);
        return {};
      case Frame::kIncarnation:
        assignment().peers.RaiseIncarnation(assignment().stint, frame.incarnation());
        mesh().SetRank(frame.rank());
        return {};
      default:
        return Error{ErrorCode::kInvalid, "it sent what no head may"};
    }
  }

  const MachineId head_;
  const std::shared_ptr<PeerLink> link_;
  std::atomic<bool> ordered_ = false;
};

}  // namespace

Result<std::unique_ptr<StripeHost>> StartWorker(const Assignment& assignment,
                                                std::unique_ptr<Store> store, Peers::Offer head) {
  auto worker = std::make_unique<RunningWorker>(assignment, std::move(store), std::move(head));
  HW_TRY(worker->Start());
  return std::unique_ptr<StripeHost>(std::move(worker));
}

}  // namespace headwater
