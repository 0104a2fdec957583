#pragma once

#include <boost/asio/ip/tcp.hpp>

#include "etcd/catch_up.h"
#include "etcd/supervisor/supervisor.h"

namespace gangway::etcd {

// Listens at this member's address for peers, and passes each connection on to etcd, which listens
// on loopback. etcd cannot limit what it sends, so this keeps a member that catches up within its
// room. Between two members that are up to date there is no limit. TLS passes through unopened.
// It lives as long as the loop runs. Loop only.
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
    Time current_until{};
    size_t connections = 0;
  };

  Task<> accept();
  Task<> serve(Socket outer);
  Task<> copy(Socket& from, Socket& to, Peer& peer);
  Task<> follow_members();
  Task<> follow_room();

  const SupervisorSettings& settings_;
  Socket etcd_port_;  // only bound, so that the kernel gives that port to nobody else
  Client etcd_;
  asio::ip::tcp::acceptor acceptor_{loop()};
  std::map<asio::ip::address, Peer> peers_;
  uint64_t size_for_room_ = 0;
  Time current_until_{};      // of this host's member
  Time all_current_until_{};  // a member may call from another address than its own
};

}  // namespace gangway::etcd
