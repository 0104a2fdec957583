#pragma once

#include <boost/asio/ip/tcp.hpp>

#include "etcd/catch_up.h"
#include "etcd/supervisor/copy_counter.h"
#include "etcd/supervisor/supervisor.h"

namespace gangway::etcd {

// Listens at this member's address for peers, and passes each connection on to etcd, which listens
// on loopback. etcd cannot limit what it sends, so this keeps the members within their room
// (etcd/catch_up.h). It does so always, since a member may have been away for any short time. There
// is no limit only if no control host stands in a rack. TLS passes through unopened. It lives as
// long as the loop runs. Loop only.
class PeerRelay {
 public:
  PeerRelay(const SupervisorSettings& settings, net::Credentials& credentials);
  asio::ip::tcp::endpoint etcd_address() const { return etcd_port_.local_endpoint(); }
  void start();  // throws Error if the address is taken

 private:
  using Socket = asio::ip::tcp::socket;
  // One for each address, so that a stranger uses up only its own bytes and connections.
  struct Peer {
    WindowLimiter limiter;
    WindowLimiter small;  // for the pieces that may be heartbeats
    CopyCounter copies;
    size_t connections = 0;
  };

  Task<> accept();
  Task<> serve(Socket outer);
  Task<> copy(Socket& from, Socket& to, Peer& peer, bool is_for_peer);
  Task<> follow_room();
  Task<> follow_address(std::string member);
  void note_logs(const std::vector<Client::MemberHealth>& members);

  const SupervisorSettings& settings_;
  Socket etcd_port_;  // only bound, so that the kernel gives that port to nobody else
  Client etcd_;
  asio::ip::tcp::acceptor acceptor_{loop()};
  std::map<asio::ip::address, Peer> peers_;
  std::map<std::string, asio::ip::address> addresses_;  // of the members, by name
  std::optional<uint64_t> size_for_room_ = 0;           // empty for no limit
};

}  // namespace gangway::etcd
