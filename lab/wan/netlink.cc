#include "wan/netlink.h"

#include <linux/netlink.h>
#include <sys/socket.h>

#include <cerrno>

#include "wan/namespaces.h"

namespace headwater::wan::netlink {

std::string Attribute(int type, const std::string& value) {
  const nlattr header{static_cast<std::uint16_t>(sizeof(nlattr) + value.size()),
                      static_cast<std::uint16_t>(type)};
  std::string whole = Raw(header) + value;
  whole.resize(NLMSG_ALIGN(whole.size()));
  return whole;
}

std::string Number(int type, std::uint32_t value) { return Attribute(type, Raw(htobe32(value))); }

std::string Name(int type, const std::string& value) { return Attribute(type, value + '\0'); }

std::string Nest(int type, const std::string& attributes) {
  return Attribute(type | NLA_F_NESTED, attributes);
}

std::string Request(int type, int flags, const std::string& body) {
  return Raw(nlmsghdr{.nlmsg_len = static_cast<std::uint32_t>(sizeof(nlmsghdr) + body.size()),
                      .nlmsg_type = static_cast<std::uint16_t>(type),
                      .nlmsg_flags = static_cast<std::uint16_t>(NLM_F_REQUEST | flags)}) +
         body;
}

std::string_view Find(std::string_view attributes, int type) {
  while (true) {
    const auto header = As<nlattr>(attributes);
    if (header.nla_len < sizeof header) return {};
    if (header.nla_type == type)
      return attributes.substr(sizeof header, header.nla_len - sizeof header);
    attributes.remove_prefix(std::min<std::size_t>(NLMSG_ALIGN(header.nla_len), attributes.size()));
  }
}

// The kernel carries requests out within the call, and answers only those that fail.
Status Ask(int socket, const std::string& requests, const std::string& purpose) {
  if (socket < 0 || ::send(socket, requests.data(), requests.size(), 0) < 0)
    return SystemError(purpose);
  struct {
    nlmsghdr header;
    int error;
  } answer{};
  if (::recv(socket, &answer, sizeof answer, MSG_DONTWAIT) < 0) return {};
  errno = -answer.error;
  return SystemError(purpose);
}

}  // namespace headwater::wan::netlink
