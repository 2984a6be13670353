#include "hub/running_worker.h"

#include "base/try.h"
#include "hub/stripe_host.h"
#include "hub/witnesses.h"

namespace headwater {
namespace {

using Frame = proto::PeerFrame;

class RunningWorker final : public Duty, private StripeHost::Core {
 public:
  RunningWorker(const Station& station, std::unique_ptr<Store> store,
                std::shared_ptr<PeerLink> link)
      : station_(station),
        link_(std::move(link)),
        host_(station, std::move(store), *this, nullptr) {}

  ~RunningWorker() override {
    link_->End({ErrorCode::kCancelled, "the worker stops"});
    link_->Receive(nullptr);
    host_.Stop();
  }

  Status Open(MachineId head) {
    const HubOptions& options = station_.options;
    auto first_weights = host_.ReadFirstWeights();
    HW_TRY(first_weights);
    host_.SetAddresses({options.machines()[head].site_address});
    HW_TRY(OpenSites());
    HW_TRY(host_.OpenMesh());

    Frame ready;
    ready.mutable_ready()->set_first_weights(options.first_weights.name);
    ready.mutable_ready()->set_witnessed(WitnessedStamp(options.runtime_dir));
    link_->Send(std::move(ready));
    stripe_.emplace(host_.config(),
                    StripeOptions{options.self, station_.stripe, *std::move(first_weights)},
                    host_.ports(*sites_),
                    [this](const proto::StripeReport& report) { link_->SendGlobal(report); });
    link_->Receive(std::bind_front(&RunningWorker::OnFrame, this));
    host_.Run(*stripe_);
    return {};
  }

  std::optional<std::string> Poll() override {
    if (host_.mesh().report().twin) {
      station_.options.on_fatal({ErrorCode::kRefused, kTwin});
      return kTwin;
    }
    if (const auto ended = link_->ended()) return "the link to the head ended: " + ended->message;
    if (station_.peers.has_offer()) return "a head has started anew";
    return std::nullopt;
  }

  HubStatus status() override {
    HubStatus status = MachineStatusOf(station_.options, station_.peers);
    status.link_mbit_s = host_.mesh().link().bytes_per_s * 8 / 1e6;
    status.mesh = host_.mesh().report();
    if (const std::optional<Error> stall = host_.Stall()) {
      status.stalled = true;
      status.waiting_for = stall->message;
    }
    return status;
  }

  bool isolated() override { return host_.mesh().report().isolated; }

  void Tell(RegionId to, std::string message) override {
    host_.mesh().Send(to, std::move(message));
  }

  void Leave() override {
    Frame frame;
    frame.set_leaving(true);
    link_->Send(std::move(frame));
  }

 private:
  Status OpenSites() {
    const HubOptions& options = station_.options;
    auto started = StripeService::Start(
        options.config, options.self, options.tls,
        {.stripe = station_.stripe,
         .listen_address = options.site_listen(),
         .send = [this](std::string text) { link_->SendRegional(std::move(text)); },
         .wake = [this] { host_.Wake(); },
         .on_reader = host_.reader_handler()});
    HW_TRY(started);
    sites_ = *std::move(started);
    return {};
  }

  Status OnFrame(const Frame& frame, const std::string& body) {
    switch (frame.kind_case()) {
      case Frame::kRegional:
        return sites_->OnHeadMessage(body);
      case Frame::kGlobal:
        return host_.Relay<proto::StripeOrders>(
            body, [this](const auto& orders) { stripe_->OnOrders(orders); });
      case Frame::kStamp:
        HW_TRY(Witness(station_.options.runtime_dir, frame.stamp()));
        link_->Send(frame);
        return {};
      case Frame::kTerm:
        station_.peers.RaiseTerm(station_.tenure, frame.term());
        return {};
      default:
        return Error{ErrorCode::kInvalid, "it sent what no head may"};
    }
  }

  void OnMessage(RegionId from, const std::string& bytes) override {
    stripe_->OnMessage(from, bytes);
  }
  void OnParcel(RegionId from, const std::string& header, Blob body) override {
    stripe_->OnParcel(from, header, std::move(body));
  }
  void SetRegions(const std::vector<RegionConfig>& regions) override {
    stripe_->SetRegions(regions);
  }
  void OnTick() override { stripe_->OnTick(); }
  void Settle() override { stripe_->Settle(); }

  const Station station_;
  const std::shared_ptr<PeerLink> link_;
  StripeHost host_;
  std::unique_ptr<StripeService> sites_;
  std::optional<Stripe> stripe_;
};

}  // namespace

Result<std::unique_ptr<Duty>> StartWorker(const Station& station, std::unique_ptr<Store> store,
                                          Peers::Offer head) {
  auto worker = std::make_unique<RunningWorker>(station, std::move(store), std::move(head.link));
  HW_TRY(worker->Open(head.head));
  return std::unique_ptr<Duty>(std::move(worker));
}

}  // namespace headwater
