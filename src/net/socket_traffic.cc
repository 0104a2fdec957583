// Built without the precompiled headers, for the same reason as tcp_info.cc.
#include "net/socket_traffic.h"

#include <linux/inet_diag.h>
#include <linux/netlink.h>
#include <linux/rtnetlink.h>
#include <linux/sock_diag.h>
#include <linux/tcp.h>
#include <netinet/in.h>
#include <sys/socket.h>

#include <algorithm>
#include <cstring>

#include "base/error.h"
#include "base/file.h"
#include "net/tcp_info.h"

namespace gangway::net {
namespace {

// Established, and the two states in which one end has finished sending.
constexpr uint32_t kStates = 1U << 1 | 1U << 4 | 1U << 8;

constexpr SocketTraffic::Ip kMapped = {0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0xff, 0xff};
constexpr size_t kMappedPrefix = 12;

SocketTraffic::Ip ip_of(const inet_diag_msg& socket, const void* bytes) {
  SocketTraffic::Ip ip = kMapped;
  const size_t prefix = socket.idiag_family == AF_INET ? kMappedPrefix : 0;
  std::memcpy(ip.data() + prefix, bytes, ip.size() - prefix);
  return ip;
}

SocketTraffic traffic_in(const nlmsghdr* header) {
  const auto* socket = static_cast<const inet_diag_msg*>(NLMSG_DATA(header));
  tcp_info info{};
  int left = static_cast<int>(header->nlmsg_len - NLMSG_LENGTH(sizeof *socket));
  for (const auto* part = reinterpret_cast<const rtattr*>(socket + 1); RTA_OK(part, left);
       part = RTA_NEXT(part, left)) {
    if (part->rta_type == INET_DIAG_INFO)
      std::memcpy(&info, RTA_DATA(part), std::min<size_t>(RTA_PAYLOAD(part), sizeof info));
  }
  const inet_diag_sockid& id = socket->id;
  const SocketTraffic::Ip local = ip_of(*socket, id.idiag_src);
  const bool is_ipv4 = std::memcmp(local.data(), kMapped.data(), kMappedPrefix) == 0;
  const size_t headers = is_ipv4 ? kPacketHeaders : kIpv6PacketHeaders;
  return {.id = uint64_t{id.idiag_cookie[1]} << 32 | id.idiag_cookie[0],
          .local_ip = local,
          .peer_ip = ip_of(*socket, id.idiag_dst),
          .local_port = ntohs(id.idiag_sport),
          .peer_port = ntohs(id.idiag_dport),
          .sent = info.tcpi_bytes_sent + uint64_t{info.tcpi_segs_out} * headers,
          .received = info.tcpi_bytes_received + uint64_t{info.tcpi_segs_in} * headers};
}

void add_sockets(uint8_t family, std::vector<SocketTraffic>& sockets) {
  constexpr const char* kDoing = "asking the kernel for its TCP connections";
  const File kernel(socket(AF_NETLINK, SOCK_RAW | SOCK_CLOEXEC, NETLINK_SOCK_DIAG));
  struct Request {
    nlmsghdr header;
    inet_diag_req_v2 body;
  } request{};
  request.header.nlmsg_len = sizeof request;
  request.header.nlmsg_type = SOCK_DIAG_BY_FAMILY;
  request.header.nlmsg_flags = NLM_F_REQUEST | NLM_F_DUMP;
  request.body.sdiag_family = family;
  request.body.sdiag_protocol = IPPROTO_TCP;
  request.body.idiag_ext = 1U << (INET_DIAG_INFO - 1);
  request.body.idiag_states = kStates;
  if (!kernel || send(kernel.descriptor(), &request, sizeof request, 0) < 0)
    throw system_error(kDoing);

  std::vector<nlmsghdr> buffer(2048);
  for (;;) {
    ssize_t left = recv(kernel.descriptor(), buffer.data(), buffer.size() * sizeof(nlmsghdr), 0);
    if (left <= 0) throw system_error(kDoing);
    for (const nlmsghdr* header = buffer.data(); NLMSG_OK(header, left);
         header = NLMSG_NEXT(header, left)) {
      if (header->nlmsg_type == NLMSG_DONE) return;
      if (header->nlmsg_type == NLMSG_ERROR) throw Error(Error::kFailed, "{}: refused", kDoing);
      sockets.push_back(traffic_in(header));
    }
  }
}

}  // namespace

std::vector<SocketTraffic> list_socket_traffic() {
  std::vector<SocketTraffic> sockets;
  for (const uint8_t family : {AF_INET, AF_INET6}) add_sockets(family, sockets);
  return sockets;
}

}  // namespace gangway::net
