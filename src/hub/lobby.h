// Answers on a stripe's site_address while its hub can't start, so that `status` can say why.
#pragma once

#include <memory>
#include <thread>

#include "hub/duty.h"
#include "reader/service/reader_service.h"

namespace headwater {

// Readers get a status, and nothing else. Sites are hung up on, and dial again.
class Lobby final : private HubView, private StripeView {
 public:
  static Result<std::unique_ptr<Lobby>> Open(const Station& station);
  ~Lobby() override;

 private:
  explicit Lobby(const Station& station);

  asio::awaitable<void> Admit(std::shared_ptr<Channel> channel);

  proto::Picture Look(const proto::Look& look) override { return monitor_.Look(look); }
  Result<Version> Newest() override { return NotReady(); }
  Result<Version> VersionAt(std::uint64_t /*number*/) override { return NotReady(); }
  Result<proto::History> History(const std::optional<proto::Wish>& /*wish*/) override {
    return NotReady();
  }
  Result<std::vector<std::string>> Manifests(std::uint64_t /*first_index*/,
                                             std::uint32_t /*most*/) override {
    return NotReady();
  }
  Result<proto::LedgerFindings> Find(const proto::LedgerQuery& /*query*/) override {
    return NotReady();
  }
  Result<std::optional<std::uint64_t>> Acknowledged(Duration /*patience*/) override {
    return NotReady();
  }
  Error NotReady() { return CannotAnswerYet(monitor_.status().waiting_for); }
  Result<Rest> Drain(bool /*drained*/) override { return NotReady(); }
  Status Vouch() override { return NotReady(); }
  [[nodiscard]] StripeId stripe() const override { return stripe_; }
  [[nodiscard]] std::vector<std::string> addresses() const override { return {}; }
  Result<std::vector<TensorSpec>> Tensors() override { return NotReady(); }
  Status ReadWeights(std::uint64_t /*version*/, std::uint64_t /*skip*/,
                     const Sink& /*take*/) override {
    return NotReady();
  }

  StripeId stripe_;
  Monitor& monitor_;
  asio::io_context io_{1};
  ReaderService readers_;
  std::unique_ptr<Listener> listener_;
  std::thread thread_;
};

}  // namespace headwater
