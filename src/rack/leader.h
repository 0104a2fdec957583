#pragma once

#include "rack/cap_lease.h"
#include "rack/relay.h"
#include "rack/running_moves.h"

namespace gangway::rack {

// A rack's leader, for one term. It tracks which hosts are live, passes on the coordinator's
// requests, starts moves and divides the uplink. It has no state that the next leader needs. Loop
// only.
class Leader : public std::enable_shared_from_this<Leader> {
 public:
  // `inherited` is the last view that this host saw, whose hosts are given time to join.
  // `vacant_since` is as for Uplink.
  Leader(net::Network& network, ledger::Client& ledger, const proto::Leader& elected,
         std::optional<Time> vacant_since, proto::RackView inherited);

  // Routes a leader's calls to whichever `current` returns. It throws if this host is not the
  // leader.
  static void route(net::Router& router, std::function<Task<std::shared_ptr<Leader>>()> current);

  // The first view waits briefly for all inherited hosts but so many, such as a lost leader.
  void start(int hosts_absent);
  void stop();
  bool stopped() const { return stopped_; }
  int64_t term() const { return term_; }

 private:
  struct Host {
    proto::Join join;
    net::ConnectionPtr connection;
    uint32_t core_wait_us = 0;
  };

  void join(const proto::Join& request, net::ConnectionPtr connection);
  void note_hosts_changed();
  Task<> publish_views(int hosts_absent);
  Task<> resign();
  void publish();
  proto::RackReport sync_rack(const proto::SyncRack& request, net::Connection& coordinator);
  void stop_unlisted_passes(const proto::SyncRack& request);
  Task<> start_moves();
  Task<> run_move(proto::MoveOrder order);
  Hosts connections() const;
  Hosts connections_to(const auto& names) const;  // those that are live
  Task<proto::ResendCount> count_resends(proto::CountResends request);

  const std::string name_;  // of this host
  const int64_t term_;
  const std::shared_ptr<Uplink> uplink_;
  bool stopped_ = false;

  std::map<std::string, Host> hosts_;
  bool hosts_changed_ = true;
  uint64_t health_version_ = 1;
  bool hosts_complete_ = false;
  proto::RackView view_;
  CondVar changed_;

  const std::shared_ptr<CapLease> cap_lease_;
  int64_t coordinator_term_;  // the latest that it knows of
  RunningMoves moves_;
  CondVar orders_changed_;
  google::protobuf::RepeatedPtrField<proto::StagePass> ended_passes_;  // not yet reported
  Duration idle_{};
};

}  // namespace gangway::rack
