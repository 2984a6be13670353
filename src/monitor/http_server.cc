#include "monitor/http_server.h"

#include <fmt/format.h>
#include <microhttpd.h>

#include <array>

#include "net/acceptor.h"
#include "net/channel.h"

namespace headwater {
namespace {

using asio::ip::tcp;

// The policy lets the page run only its own script, whatever text it is given.
constexpr std::array kHeaders{
    std::pair("Content-Security-Policy",
              "default-src 'none'; script-src 'self'; style-src 'self'; connect-src 'self'; "
              "img-src data:; base-uri 'none'; form-action 'none'; frame-ancestors 'none'"),
    std::pair("X-Content-Type-Options", "nosniff"), std::pair("Cache-Control", "no-store"),
    std::pair("Allow", "GET, HEAD"), std::pair("Connection", "close")};

MHD_Result OnRequest(void* server, MHD_Connection* connection, const char* path, const char* method,
                     const char* /*version*/, const char* /*upload*/, std::size_t* /*upload_bytes*/,
                     void** /*state*/) {
  HttpAnswer answer = static_cast<const HttpServer*>(server)->Answer(
      method, MHD_lookup_connection_value(connection, MHD_HEADER_KIND, "Host"), path);
  MHD_Response* response = MHD_create_response_from_buffer(answer.body.size(), answer.body.data(),
                                                           MHD_RESPMEM_MUST_COPY);
  if (response == nullptr) return MHD_NO;
  MHD_add_response_header(response, "Content-Type", answer.type);
  for (const auto& [name, value] : kHeaders) MHD_add_response_header(response, name, value);
  const MHD_Result queued = MHD_queue_response(connection, answer.status, response);
  MHD_destroy_response(response);
  return queued;
}

}  // namespace

Result<std::unique_ptr<HttpServer>> HttpServer::Start(const std::string& address, Handler handler) {
  std::unique_ptr<HttpServer> server(new HttpServer(std::move(handler)));
  try {
    asio::io_context io;
    const auto found =
        tcp::resolver(io).resolve(HostOf(address), address.substr(address.rfind(':') + 1));
    tcp::acceptor acceptor = OpenAcceptor(io.get_executor(), found.begin()->endpoint());
    server->loopback_ = acceptor.local_endpoint().address().is_loopback();
    server->address_ = fmt::format("{}:{}", address.substr(0, address.rfind(':')),
                                   acceptor.local_endpoint().port());
    // poll, because a hub with many sites has descriptors past what select takes.
    server->daemon_ =
        MHD_start_daemon(MHD_USE_POLL_INTERNAL_THREAD | MHD_USE_THREAD_PER_CONNECTION | MHD_USE_ITC,
                         0, nullptr, nullptr, OnRequest, server.get(),                //
                         MHD_OPTION_LISTEN_SOCKET, acceptor.release(),                //
                         MHD_OPTION_CONNECTION_LIMIT, kMaxConnections,                //
                         MHD_OPTION_PER_IP_CONNECTION_LIMIT, kMaxConnectionsPerHost,  //
                         MHD_OPTION_CONNECTION_MEMORY_LIMIT, kMaxRequestBytes,        //
                         MHD_OPTION_CONNECTION_TIMEOUT, kIdleS,                       //
                         MHD_OPTION_THREAD_STACK_SIZE, std::size_t{512} << 10, MHD_OPTION_END);
  } catch (const asio::system_error& error) {
    return Error{ErrorCode::kUnavailable,
                 fmt::format("can't serve metrics on {}: {}; change this machine's metrics_address",
                             address, error.code().message())};
  }
  if (server->daemon_ == nullptr) {
    return Error{ErrorCode::kUnavailable, "can't start a thread to serve metrics on " + address};
  }
  return server;
}

HttpServer::~HttpServer() {
  if (daemon_ != nullptr) MHD_stop_daemon(daemon_);
}

HttpAnswer HttpServer::Answer(std::string_view method, const char* host,
                              std::string_view path) const {
  if (method != "GET" && method != "HEAD") {
    return {.status = MHD_HTTP_METHOD_NOT_ALLOWED, .body = "this server is read-only; use GET\n"};
  }
  // Or a web site could point its own name at 127.0.0.1, and read through a visitor's browser.
  if (loopback_ && host != nullptr && !IsLoopback(HostOf(host))) {
    return {.status = MHD_HTTP_FORBIDDEN,
            .body = "this server is on loopback; ask for it as localhost or 127.0.0.1\n"};
  }
  return handler_(path);
}

}  // namespace headwater
