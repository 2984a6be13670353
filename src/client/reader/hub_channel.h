// A reader's connection to one process of a hub.
#pragma once

#include <string>

#include "client/dial/hub_dialer.h"
#include "client/reader/blocking_channel.h"
#include "client/reader/model_builder.h"
#include "proto/reader.pb.h"

namespace headwater {

// It dials when it has to, at any of its addresses, and follows redirects.
class HubChannel {
 public:
  HubChannel(const TlsContext& tls, AddressBook addresses, Duration timeout)
      : channel_(timeout), dialer_(channel_.io(), tls, std::move(addresses), timeout) {}

  // Fails once every address has.
  Status Connect();
  Result<proto::Answer> Ask(const proto::Question& question, proto::Answer::KindCase expected);
  // Asks for the values that `part` lacks, and takes them.
  Status Pull(const proto::Question& question, ValueTaker& part);

  // Closes the connection, as the hub has sent `what`.
  Error Broken(std::string_view what);
  void Close() { channel_.Close(); }
  void Learn(const google::protobuf::RepeatedPtrField<std::string>& addresses);
  // As in HubDialer, for a channel to that machine.
  Result<AddressBook> FindWayTo(const std::string& machine);
  // Of the connection, or of the last attempt at one.
  [[nodiscard]] const std::string& address() const { return address_; }

 private:
  // Tries the addresses until `attempt` succeeds on one.
  Status Search(const std::function<Status()>& attempt);
  Status Exchange(const proto::Question& question, proto::Answer& answer);
  [[nodiscard]] Error Lost(const Error& cause) const;

  BlockingChannel channel_;
  HubDialer dialer_;
  std::string address_;
  Bytes body_;
};

}  // namespace headwater
