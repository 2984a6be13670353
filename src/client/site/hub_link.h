// The connection to the hub, kept up for ever by a thread of its own, wherever the head moves.
#pragma once

#include <memory>
#include <string>
#include <thread>

#include "client/dial/hub_dialer.h"
#include "client/site/hub_connection.h"

namespace headwater {

// But for Start, Stop and Post, use it only on its own thread.
class HubLink {
 public:
  // Called on the link's thread.
  class Handler : public HubConnection::Handler {
   public:
    // A connection ended or couldn't be made. Unless it is `for_good`, the link dials again.
    virtual void OnDisconnect(const Error& error, bool for_good) = 0;
  };

  HubLink(TlsContext tls, AddressBook addresses, Handler& handler);
  ~HubLink() { Stop(); }

  void Start();
  // No call to the handler comes after it.
  void Stop();
  void Post(std::function<void()> task) { asio::post(io_, std::move(task)); }

  // For the handler to pass on the frames that decide where to dial, and whether to.
  void OnWelcome(const proto::Welcome& welcome);
  void OnAdrift(bool adrift) { adrift_ = adrift; }
  Error OnRedirect(const proto::Redirect& redirect);
  Error OnRefusal(const proto::Refusal& refusal);

  // These do nothing while there is no connection.
  void Send(proto::FromSite frame);
  void SendHeartbeat();
  void SendChunks(std::shared_ptr<const CodedVector> vector);
  void SendPart(std::size_t part, std::shared_ptr<const CodedVector> vector, const Range& runs);
  void WakeReaders();
  void DialAgain(std::string reason);

  // Tells one connection from the next.
  [[nodiscard]] std::uint64_t connections() const { return connections_; }
  // Of the connection, or of the last attempt at one.
  [[nodiscard]] const std::string& address() const { return address_; }

 private:
  asio::awaitable<void> DialForEver();
  asio::awaitable<void> ProbeWhileAdrift();
  asio::awaitable<void> Probe(std::string address);
  void Learn(const google::protobuf::RepeatedPtrField<std::string>& addresses);

  TlsContext tls_;
  Handler& handler_;
  asio::io_context io_{1};
  HubDialer dialer_;
  std::string address_;
  std::shared_ptr<HubConnection> connection_;
  std::uint64_t connections_ = 0;
  bool welcomed_ = false;
  bool adrift_ = false;  // By the connection's head.
  struct NameInUse {
    Instant refused_at;
    double seconds;  // In which the hub has kept saying so.
  };
  std::optional<NameInUse> name_in_use_;
  std::thread thread_;
};

}  // namespace headwater
