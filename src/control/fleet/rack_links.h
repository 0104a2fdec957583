#pragma once

#include <absl/container/flat_hash_set.h>

#include "control/fleet/uplink_meter.h"
#include "control/state/leader_term.h"
#include "net/network.h"
#include "proto/api.pb.h"
#include "proto/rack.pb.h"

namespace gangway::control {

// What the coordinator wants of one rack.
struct RackSpec {
  uint64_t cap = 0;
  uint64_t reserve = 0;  // bytes a second
  std::vector<proto::Gang> gangs;
  std::vector<proto::MoveOrder> orders;
  std::vector<proto::OpenMove> moves;
  Names senders;  // these two as in proto::SyncRack
  Names cordoned;

  void lower_cap(uint64_t most) { cap = cap == 0 ? most : std::min(cap, most); }
};

// The coordinator's connections to all racks' leaders. It sends each leader its RackSpec, and keeps
// each leader's last report. Loop only.
class RackLinks {
 public:
  // Long enough for a rack to replace its leader. Meanwhile its hosts are taken to be as they were.
  static constexpr Duration kTimeout = 5s;

  RackLinks(Records& records, LeaderTerm& term, net::Network& network)
      : records_(records), term_(term), network_(network) {}

  // Follows new leaders, gives up on silent racks, and adds the hosts that came or went to
  // `changes`.
  void step(Changes& changes);
  // The hosts whose Health::inventory has changed since the last call.
  Names take_new_inventories() { return std::exchange(new_inventories_, {}); }
  void close();

  void set_spec(const std::string& rack, RackSpec spec);
  // Asks a host to reconcile one guest, or all. The request may be lost. A host that was
  // unreachable is always asked to reconcile all when it returns.
  void request_reconcile(const std::string& host, const std::string& guest = {});

  // A host is neither live nor unreachable until its rack has been heard from or given up on.
  struct Health {
    enum Presence { kUnknown, kLive, kUnreachable };
    Presence presence = kUnknown;
    Time since;
    Time left;  // when it last became unreachable, or its daemon was seen to have restarted
    uint64_t disk_free = 0;
    uint64_t bytes_per_second = 0;
    uint64_t incarnation = 0;  // of its daemon
    proto::Slowness slow = proto::NOT_SLOW;
    uint64_t inventory = 0;                                  // its digest
    std::map<uint32_t, proto::Standstill::Why> standstills;  // by the checksum of a guest's name
  };
  const Health& health(const std::string& host) const { return value_at(hosts_, host); }
  bool live(const std::string& host) const {  // and so it has a readable record
    return health(host).presence == Health::kLive && records_.ledger.hosts.find(host) != nullptr;
  }
  bool unreachable(const std::string& host) const {
    return health(host).presence == Health::kUnreachable;
  }
  bool is_slow(const std::string& host) const {
    return live(host) && health(host).slow != proto::NOT_SLOW;
  }
  Duration core_wait(const std::string& host) const {  // see base/core_wait.h
    return value_at(link(records_.rack_of(host)).core_wait_us, host) * 1us;
  }
  std::string slow_resource(const std::string& host) const;  // "link", "disk", "cores" or empty
  bool all_polled() const { return all_polled_; }            // all that will answer promptly have

  bool reachable(const std::string& rack) const { return link(rack).reachable; }
  // Whether it is reachable, and its next report is not overdue. It stops long before kTimeout.
  bool answers(const std::string& rack) const;
  Time reported_at(const std::string& rack) const { return link(rack).asked; }  // at the earliest
  Names silent() const;  // the racks that have a leader, and have been given up on
  // Whether the present leader has acknowledged the gang, and a cap no higher than this one.
  bool expects(const std::string& rack, const std::string& gang, uint64_t cap) const;
  bool expects_staging(const std::string& rack, const std::string& gang, uint64_t cap) const;
  // Waits until each rack keeps to the cap that is stored now, also with the bytes that it granted
  // before, or has been given up on: see rack/cap_lease.h. Throws Error::kUnknown if that takes too
  // long.
  Task<> await_caps();
  // Null if it has not started.
  const proto::MoveProgress* progress(const std::string& rack, uint64_t move) const;
  // The result of a pass, if that has come since the last forget_ended_passes(); or null.
  const proto::StagePass* ended_pass(uint64_t order) const;
  void forget_ended_passes() { ended_passes_.clear(); }
  // When it last lost a host or a leader.
  Time last_failure_at(const std::string& rack) const { return link(rack).failed_at; }
  api::Uplink uplink(const std::string& rack) const;  // with totals since this term began
  api::Uplink uplink_since(const api::Uplink& earlier) const;

  // Waits briefly for a report that was asked for after this call.
  Task<> refresh(std::string rack);

  // A call to the rack's leader, once its uplink has room. Throws Error::kUnknown if there is none
  // within reach.
  template <typename Reply>
  Task<Reply> ask(std::string rack, const google::protobuf::MessageLite& request,
                  Duration timeout) {
    const net::ConnectionPtr connection = link(rack).connection;
    if (!connection) throw Error(Error::kUnknown, "the leader of rack {} cannot be reached", rack);
    proto::AnnounceCall announcement;
    announcement.set_bytes(request.ByteSizeLong());
    co_await connection->call<proto::Done>(announcement, timeout);
    co_return co_await connection->call<Reply>(request, timeout);
  }

  // Asks all these racks at once, and calls `take` with each rack's name and reply as that comes. A
  // rack that does not answer is left out, and is logged unless `doing` is empty.
  template <typename Reply, typename Request>
  Task<> ask_each(std::string doing, std::map<std::string, Request> requests, Duration timeout,
                  std::function<void(const std::string&, Reply)> take) {
    TaskGroup racks;
    for (const auto& [rack, request] : requests) {
      racks.start([&]() -> Task<> {
        try {
          take(rack, co_await ask<Reply>(rack, request, timeout));
        } catch (const Error& error) {
          if (!doing.empty()) spdlog::warn("{} of rack {}: {}", doing, rack, error.what());
        }
      });
    }
    co_await racks.join();
  }

 private:
  struct Link {
    std::string leader_host;
    etcd::Revision leader = 0;  // the revision of the LeaderRecord that is being followed
    net::ConnectionPtr connection;
    bool reachable = false;
    bool tried = false;
    Time heard;  // or when the wait for it began
    Time asked;  // for the last report
    Time calling_since = Time::max();
    bool given_up = false;
    Time failed_at;

    RackSpec spec;
    std::set<std::pair<std::string, std::string>> to_reconcile;
    bool dirty = false;  // in either of those
    CondVar changed;

    Names gangs, stagings;  // these and the cap as last acknowledged
    uint64_t cap = 0;
    uint64_t kept_cap = 0;  // no second from now on carries more; 0 if that is not known
    absl::flat_hash_map<uint64_t, proto::MoveProgress> started;
    std::vector<proto::HostHealth> heard_hosts;
    bool hosts_complete = false;
    std::map<std::string, uint32_t> core_wait_us;
    UplinkMeter meter;
  };

  const Link& link(const std::string& rack) const { return value_at(links_, rack); }
  Link& open_link(const std::string& rack);
  void follow_leaders();
  Task<> follow(std::string rack, etcd::Revision leader, proto::LeaderRecord record);
  Task<> keep_in_sync(std::string rack, etcd::Revision leader, proto::LeaderRecord record);
  proto::SyncRack compose(Link& link) const;
  void absorb(const std::string& rack, const proto::SyncRack& sent,
              const proto::RackReport& report);
  void update_health(const std::string& rack);
  void mark(const std::string& host, Health::Presence presence);
  bool has_left(const std::string& rack) const;  // its leader, for another rack
  static void disconnect(Link& link);

  Records& records_;
  LeaderTerm& term_;
  net::Network& network_;
  std::map<std::string, Link> links_;
  absl::flat_hash_map<std::string, Health> hosts_;
  absl::flat_hash_map<uint64_t, proto::StagePass> ended_passes_;
  Names changed_;
  Names new_inventories_;
  Time last_step_ = now();
  bool all_polled_ = false;
  Time last_first_answer_ = now() + 1s;  // the first may take longer than the gaps between them
};

}  // namespace gangway::control
