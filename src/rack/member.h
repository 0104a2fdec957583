#pragma once

#include "ledger/client/permissions.h"
#include "proto/rack.pb.h"
#include "rack/grant_account.h"
#include "rack/ledger_pacer.h"

namespace gangway::rack {

class Leader;

// A host's membership of its rack. It keeps a connection to the leader, becomes the leader if there
// is none, and knows which hosts are live. It lives as long as the loop runs. Loop only.
class Member {
 public:
  Member(net::Network& network, ledger::Client& ledger, std::function<proto::HostHealth()> health);
  // Lets the calls that a restarted daemon makes before run() get grants, if there is a leader.
  Task<> find_grantor();
  Task<> run();
  // Stops being the leader, or disconnects from the leader. This is needed when the store changes,
  // since the terms of one store mean nothing in another.
  void leave();

  const std::string& name() const { return network_.identity().name; }
  const std::string& rack() const { return network_.identity().rack; }
  net::Network& network() { return network_; }
  ledger::Client& ledger() { return ledger_; }
  ledger::Permissions& permissions() { return permissions_; }

  // Returns the last view that a leader sent. It may be out of date, and may even lack this host.
  const proto::RackView& view() const { return view_; }
  CondVar& changed() { return changed_; }  // the view, or the leader
  const proto::RackView::Host* find_host(std::string_view name) const;
  bool is_slow(std::string_view name) const;  // by that view
  // Tells the leader whether this host is slow. The view follows, if the leader agrees.
  void set_slowness(proto::Slowness slowness);
  void set_inventory(uint64_t digest);  // as in proto::HostHealth
  // Tells the leader, and so the coordinator, which of this host's guests do not run.
  void set_standstills(const std::vector<proto::Standstill>& standstills);
  // Returns a gang's settings, from the ledger. It waits briefly for the leader to announce the
  // gang, and throws Error::kNotFound if that does not happen. Otherwise it throws as
  // ledger::Permissions::get() does.
  Task<proto::Gang> gang(std::string id);
  // The same for a move, which must not get the settings of the staging that its drain has adopted.
  Task<proto::Gang> gang_of_drain(std::string id);
  // By the view. A staging does not count, since it may last for days.
  bool is_in_drain() const;
  bool is_staging(const std::string& gang) const;

  net::ConnectionPtr leader() const;                 // null if there is none just now
  void require_leader(const net::Call& call) const;  // throws Error::kDenied
  GrantAccount& grants_to(const std::string& rack);  // from whoever leads; it lives as long as this
  // Sends a proto::MoveProgress to the leader, if there is one. Losing one costs only time.
  void tell_progress(const proto::MoveProgress& progress) const;

  Duration core_wait{};  // lately, in a drain: see base/core_wait.h

 private:
  Task<> dial_grantor();
  std::string why_unfit();
  Task<> leave_while_unfit();
  Task<int64_t> serve_one_leader(int64_t lost_term);
  Task<> follow(const proto::Leader& leader, bool in_haste);
  Task<int64_t> give_takeover_notice(int64_t term);
  Task<bool> has_ignored_notice(int64_t term);
  Task<> report_health(net::ConnectionPtr leader, proto::Join join);
  proto::HostHealth health() const;
  enum class Predecessor { kMayBeGranting, kHasResigned };
  Task<proto::Leader> become_leader(int64_t term,
                                    Predecessor predecessor = Predecessor::kMayBeGranting);
  Task<std::shared_ptr<Leader>> own_leader();
  Task<> leave_when_replaced(net::ConnectionPtr leader, int64_t term);
  void adopt(const proto::RackView& view);

  net::Network& network_;
  ledger::Client& ledger_;
  ledger::Permissions permissions_{ledger_};
  LedgerPacer ledger_pacer_;
  std::map<std::string, std::shared_ptr<GrantAccount>> grants_;
  const std::function<proto::HostHealth()> health_;
  const uint64_t incarnation_ = random_id();
  proto::Slowness slowness_ = proto::NOT_SLOW;
  uint64_t inventory_ = 0;
  std::vector<proto::Standstill> standstills_;
  CondVar health_changed_;  // in any of those
  proto::RackView view_;
  CondVar changed_;
  net::ConnectionPtr connection_;
  int64_t followed_term_ = 0;  // of the leader that it has joined, or is joining
  proto::Leader elected_;      // as its latest try to lead has left the rack
  std::shared_ptr<Leader> own_leader_;
  bool campaigning_ = false;
  int64_t takeover_notice_ = 0;  // the last that this host has seen standing
  Time notice_written_at_;       // by when that had been written
};

}  // namespace gangway::rack
