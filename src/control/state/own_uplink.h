#pragma once

#include "control/state/records.h"
#include "net/network.h"
#include "net/socket_traffic.h"
#include "proto/rack.pb.h"

namespace gangway::control {

// Keeps a control host that stands in a rack under that rack's cap. Long replies of the API wait
// for grants, and so do those of OpenStack. All else cannot wait: etcd sends as it likes, and a
// paused guest may need the ledger. So that traffic is read from the kernel, and charged to the
// rack's leader, which grants as much less. Reserves covers the delay. It lives as long as the loop
// runs. Loop only.
class OwnUplink {
 public:
  OwnUplink(net::Network& network, const Records& records, std::string api_address,
            etcd::Members members);
  Task<> run();  // never returns

  // Waits until these bytes may leave. Without a leader's grant, they keep to the reserve.
  Task<> await_room(uint64_t bytes) { return await_turn(bytes, /*leaves_rack=*/true); }
  // For a connection whose peer gets grants for all that it sends.
  static void leave_uncharged(net::Connection& connection);

 private:
  Task<> await_turn(uint64_t bytes, bool leaves_rack);
  Task<> follow_rack();
  Task<proto::CallBytes> measure();

  net::Network& network_;
  const Records& records_;
  const std::string api_address_;
  const etcd::Members members_;

  std::string rack_;
  net::ConnectionPtr leader_;
  uint16_t api_port_ = 0;
  std::set<std::pair<net::SocketTraffic::Ip, uint16_t>> store_endpoints_;
  // By the kernel's id: what each had sent and received at the last look.
  std::map<uint64_t, std::pair<uint64_t, uint64_t>> sockets_;
  uint64_t granted_ = 0;  // and not yet seen to leave
  Time granted_until_{};
  Time ask_again_at_{};
  Time reserve_free_at_{};
};

}  // namespace gangway::control
