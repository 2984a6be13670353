#include "hub/running_worker.h"

#include "base/try.h"
#include "hub/machines/witnesses.h"

namespace headwater {
namespace {

using Frame = proto::PeerFrame;

class RunningWorker final : public StripeHost {
 public:
  RunningWorker(const Assignment& assignment, Belongings belongings, Peers::Offer head)
      : StripeHost(assignment, head.config, std::move(belongings), nullptr),
        head_(head.head),
        link_(std::move(head.link)) {}

  ~RunningWorker() override {
    Unlink();
    Stop();
  }

  Belongings Surrender() override {
    Unlink();
    return StripeHost::Surrender();
  }

  Status Start() {
    SetAddresses({assignment().options.machines()[head_].site_address});
    HW_TRY(Open());
    SayReady();
    link_->Receive(std::bind_front(&RunningWorker::OnFrame, this));
    Run();
    return {};
  }

  std::optional<Ending> Poll() override {
    if (leaving_ && duty_ != Duty::kWhole)
      return Ending{"it was asked to, and lacks a stripe", Ending::Next::kStartAgain, has_work_};
    if (const std::optional<Error> ended = link_->ended())
      return Ending{"the link to the head ended: " + ended->message, Ending::Next::kAwaitHead,
                    has_work_};
    if (const std::optional<Status> renewed = TakeRenewal()) {
      if (!renewed->ok()) return Ending{"it can't begin a shift: " + renewed->error().message};
      SayReady();
    } else if (duty_ == Duty::kRecalled && !renewing()) {
      Renew();
    }
    return std::nullopt;
  }

  // Only a hub with all its stripes has work to finish.
  void Leave() override {
    if (duty_ != Duty::kWhole)
      return link_->End({ErrorCode::kCancelled, "this machine was asked to stop"});
    leaving_ = true;
    Frame frame;
    frame.set_leaving(true);
    link_->Send(frame);
  }

 private:
  enum class Duty : std::uint8_t { kReady, kWhole, kRecalled };

  void Unlink() {
    link_->End({ErrorCode::kCancelled, "the worker stops"});
    link_->Receive(nullptr);
  }

  void SayReady() {
    const HubOptions& options = assignment().options;
    sites().Serve();
    duty_ = Duty::kReady;
    has_work_ = false;
    Frame ready;
    ready.mutable_ready()->set_first_weights(options.first_weights.name);
    ready.mutable_ready()->set_witnessed(WitnessedStamp(options.runtime_dir));
    ready.mutable_ready()->set_witnessed_entries(WitnessedEntries(options.runtime_dir, head_));
    ready.mutable_ready()->set_had_sites(sites().had_sites());
    link_->Send(ready);
  }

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
    if (duty_ == Duty::kRecalled && (frame.has_region_order() || frame.has_global_orders()))
      return Error{ErrorCode::kInvalid, "it sent an order between two shifts"};
    switch (frame.kind_case()) {
      case Frame::kRecall:
        duty_ = Duty::kRecalled;
        return {};
      case Frame::kRegionOrder:
        duty_ = Duty::kWhole;
        return sites().OnOrder(frame.region_order());
      case Frame::kGlobalOrders:
        return Relay(std::move(*frame.mutable_global_orders()),
                     [this](const auto& orders) { global()->OnOrders(orders); });
      case Frame::kStamp:
        HW_TRY(Witness(assignment().options.runtime_dir, head_, frame.stamp(), frame.entries()));
        link_->Send(frame);
        return {};
      case Frame::kIncarnation:
        assignment().peers.RaiseIncarnation(assignment().stint, frame.incarnation(),
                                            frame.stocked());
        has_work_ = frame.has_work();
        mesh().SetRank(frame.rank());
        return {};
      default:
        return Error{ErrorCode::kInvalid, "it sent what no head may"};
    }
  }

  const MachineId head_;
  const std::shared_ptr<PeerLink> link_;
  std::atomic<Duty> duty_ = Duty::kReady;
  std::atomic<bool> leaving_ = false;
  std::atomic<bool> has_work_ = false;
};

}  // namespace

Result<std::unique_ptr<StripeHost>> StartWorker(const Assignment& assignment, Belongings belongings,
                                                Peers::Offer head) {
  auto worker = std::make_unique<RunningWorker>(assignment, std::move(belongings), std::move(head));
  HW_TRY(worker->Start());
  return std::unique_ptr<StripeHost>(std::move(worker));
}

}  // namespace headwater
