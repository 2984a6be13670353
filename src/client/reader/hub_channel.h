// A reader's connection to one process of a hub.
#pragma once

#include <string>

#include "client/dial/hub_dialer.h"
#include "client/reader/blocking_channel.h"
#include "client/reader/manner.h"
#include "client/reader/model_builder.h"
#include "proto/reader.pb.h"

namespace headwater {

// It dials when it has to, at any of its addresses, and follows redirects.
//
// It keeps to the run that it meets first, and fails with kRefused at another. A run from a backup
// may have the old run's addresses and credentials, and numbers its versions from the start again.
class HubChannel {
 public:
  // With another channel's `origin`, it keeps to that one's run.
  HubChannel(const TlsContext& tls, AddressBook addresses, Duration timeout,
             std::uint64_t origin = 0)
      : channel_(timeout),
        dialer_(channel_.io(), tls, std::move(addresses), timeout),
        origin_(origin) {}

  // Fails once every address has.
  Status Connect();
  Result<proto::Answer> Ask(const proto::Question& question, proto::Answer::KindCase expected);
  // Asks for the values that `part` lacks, and takes them.
  Status Pull(const proto::Question& question, ValueTaker& part);

  // Closes the connection, as the hub has sent `what`.
  Error Broken(std::string_view what);
  void Close() { channel_.Close(); }
  void set_allow_old(bool allowed) { manner_.allow_old = allowed; }
  void set_manner(const Manner& manner) { manner_ = manner; }
  [[nodiscard]] const Manner& manner() const { return manner_; }
  // As in BlockingChannel.
  void GiveUpIf(std::function<bool()> give_up) { channel_.GiveUpIf(std::move(give_up)); }
  void Learn(const google::protobuf::RepeatedPtrField<std::string>& addresses);
  // As in HubDialer, for a channel to that machine.
  Result<AddressBook> FindWayTo(const std::string& machine);
  // Of the connection, or of the last attempt at one.
  [[nodiscard]] const std::string& address() const { return address_; }
  // Those that it was given, and those that it has learnt.
  [[nodiscard]] const AddressBook& addresses() const { return dialer_.book(); }
  // As in proto::Answer. Zero until a hub has named its run.
  [[nodiscard]] std::uint64_t origin() const { return origin_; }

 private:
  // Tries the addresses until `attempt` succeeds on one.
  Status Search(const std::function<Status()>& attempt);
  Status Exchange(proto::Question question, proto::Answer& answer);
  [[nodiscard]] Error Lost(const Error& cause) const;

  BlockingChannel channel_;
  HubDialer dialer_;
  std::uint64_t origin_;
  Manner manner_;
  std::string address_;
  Bytes body_;
};

}  // namespace headwater
