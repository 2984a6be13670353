// Answers on a stripe's site_address while its hub can't start, so that `status` can say why.
#pragma once

#include <memory>

#include "base/ids.h"
#include "base/try.h"
#include "hub/admin/reader_service.h"
#include "hub/machines/assignment.h"
#include "region/stripe/site_port.h"

namespace headwater {

// Readers get a status, and nothing else. Sites are hung up on, and dial again.
class Lobby final : private HubView, private StripeView, private regional::SiteConnection::Owner {
 public:
  explicit Lobby(const Assignment& assignment)
      : assignment_(assignment),
        port_(assignment.options.config.silence),
        readers_(this, *this, assignment.options.config) {}
  ~Lobby() override {
    readers_.Stop();
    port_.Stop();
  }

  Status Open() {
    HW_TRY(port_.Open(assignment_.options.tls, assignment_.options.site_listen(),
                      assignment_.site_address()));
    port_.Start(*this);
    return {};
  }

 private:
  void OnReader(std::shared_ptr<Channel> channel) override { readers_.Serve(std::move(channel)); }
  void OnFirst(const std::shared_ptr<regional::SiteConnection>& connection,
               const proto::FromSite& /*message*/, const Identity& /*peer*/) override {
    connection->Finish();
  }
  void OnClosed(regional::ConnectionId /*id*/, const std::string& /*reason*/) override {}

  proto::Picture Look(const proto::Look& look) override { return assignment_.monitor.Look(look); }
  std::string ClusterFile() override { return assignment_.options.live->get()->text; }
  Result<std::uint64_t> Origin() override { return NotReady(); }
  Result<Version> Newest(Disk /*disk*/) override { return NotReady(); }
  Result<proto::Version> VersionAt(std::uint64_t /*number*/, Disk /*disk*/) override {
    return NotReady();
  }
  Result<proto::History> History() override { return NotReady(); }
  Result<proto::DataAnswer> Data(const proto::DataQuery& /*query*/, Disk /*disk*/) override {
    return NotReady();
  }
  Result<proto::QuarantineList> Quarantined() override { return NotReady(); }
  Result<std::vector<std::string>> Manifests(std::uint64_t /*first_index*/, std::uint32_t /*most*/,
                                             Disk /*disk*/) override {
    return NotReady();
  }
  Result<proto::LedgerFindings> Find(const proto::LedgerQuery& /*query*/, Disk /*disk*/) override {
    return NotReady();
  }
  Result<proto::Answer::Acknowledged> Acknowledged(Duration /*patience*/) override {
    return NotReady();
  }
  Error NotReady() { return CannotAnswerYet(assignment_.monitor.status().waiting_for); }
  Result<proto::Answer::Rest> Rest(const proto::Question::Rest& /*question*/) override {
    return NotReady();
  }
  Status Vouch() override { return NotReady(); }
  Result<proto::OrderState> Submit(const proto::Order& /*order*/) override { return NotReady(); }
  Result<Held> Hold(std::uint64_t /*version*/) override { return NotReady(); }
  Result<proto::Voters> Electorate() override { return NotReady(); }
  [[nodiscard]] StripeId stripe() const override { return assignment_.stripe; }
  [[nodiscard]] std::vector<std::string> addresses() const override { return {}; }
  Result<std::vector<TensorSpec>> Tensors() override { return NotReady(); }
  Status ReadValues(const proto::Question::Pull& /*pull*/, const Sink& /*take*/) override {
    return NotReady();
  }

  const Assignment assignment_;
  regional::SitePort port_;
  ReaderService readers_;
};

}  // namespace headwater
