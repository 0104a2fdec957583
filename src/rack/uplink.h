#pragma once

#include <map>

#include "ledger/client/client.h"
#include "rack/budget.h"
#include "rack/holds.h"
#include "rack/host_shares.h"
#include "rack/other_leaders.h"
#include "rack/report_clock.h"
#include "rack/strangers.h"

namespace gangway::rack {

// Gives out the grants for a rack's uplink, during one leader's term. It grants only while the
// ledger has recently confirmed this leader. It begins only when the previous leader's last
// confirmation has expired. Loop only.
class Uplink : public std::enable_shared_from_this<Uplink> {
 public:
  enum Direction { kOut, kIn };
  static constexpr Duration kConfirmationLasts = 1200ms;

  // No earlier leader, if there was one, has been confirmed since `vacant_since`. `inherited` is
  // what the ledger has of their grants.
  Uplink(net::Network& network, ledger::Client& ledger, int64_t term,
         std::optional<Time> vacant_since, const proto::HoldsRecord& inherited);
  // Returns once another host has been made leader.
  Task<> run();
  void stop();
  void stop_granting() { begins_ = Time::max(); }  // for good; those who ask wait until stop()

  // Until it is set, grants keep to what the lowest cap allows. `reserve` is as for Budget.
  void set_cap(uint64_t bits_per_second, bool busy, uint64_t reserve = 0);
  void forget_cap();  // as if it had never been set
  void set_senders(std::set<std::string> racks) { strangers_.set_senders(std::move(racks)); }
  void recheck_leadership();  // something suggests that there is a new leader: find out now

  // From a host of this rack, for sending; or from another rack's leader, for receiving.
  Task<proto::Grant> ask(proto::AskGrant request, net::ConnectionPtr asker);
  void release(proto::ReleaseGrant report, const net::ConnectionPtr& asker);
  void declare(const proto::Holdings& holdings, const net::ConnectionPtr& asker);

  // From a host of this rack, for its calls to the ledger. It grants nothing if that would take
  // long.
  Task<proto::CallBytes> ask(proto::AskCallGrant request, net::ConnectionPtr asker);
  void release(const proto::ReleaseCall& report, const net::ConnectionPtr& asker);

  // These two are for the leader's own traffic with the coordinator.
  void charge(Direction direction, uint64_t bytes);
  Task<> spend(Direction direction, uint64_t bytes);

  const Budget& budget(Direction direction) const { return budgets_[direction]; }
  const Holds& holds(Direction direction) const { return holds_[direction]; }
  // Summed over this rack's moves: the time that they have waited for room on either uplink.
  Duration waited() const { return waited_; }
  Time begins() const { return begins_; }  // it grants nothing before
  bool is_stalled() const { return now() < begins_ || now() >= confirmed_until_; }

 private:
  static constexpr uint64_t kMaxChargeBytes = kGiB;  // more can only be a lie

  // Bytes granted over one connection and not yet released.
  struct Account {
    std::map<std::string, uint64_t> by_rack;  // that they are bound for
    std::array<uint64_t, 2> of_calls{};       // by direction
    ReportClock clock;
  };
  struct Waiter {
    uint64_t bytes = 0;
    CondVar granted;
  };

  Duration bytes_last(bool may_be_frozen) const;  // after their grant
  Task<bool> confirm(bool writes);
  bool has_news() const { return holds_[kOut].has_news() || holds_[kIn].has_news(); }
  Time review_holds();
  Task<> serve_budgets();
  Task<proto::Grant> take(Direction direction, uint64_t bytes, proto::AskGrant::Urgency urgency,
                          double priority = 0, std::string rack = "");
  Task<proto::Grant> renew(proto::AskGrant request, Direction direction);
  struct Gathering;
  bool cannot_grant() const;
  Task<> gather(proto::AskCallGrant request, net::ConnectionPtr asker, Gathering& call);
  Task<> take_for_call(Direction direction, const proto::AskCallGrant& request,
                       net::ConnectionPtr asker, Gathering& call);
  void release_of_call(Direction direction, uint64_t bytes, const net::ConnectionPtr& asker);
  uint64_t close_call(Direction direction, uint64_t bytes, const net::ConnectionPtr& asker);
  Task<Semaphore::Permit> await_turn(const net::Connection& asker);
  Task<proto::Grant> take_inbound(const proto::AskGrant& request);
  Task<bool> await_hold(Direction direction, const net::Connection& asker, uint64_t bytes,
                        Time deadline = Time::max());
  void note_held(const net::ConnectionPtr& asker, const std::string& to_rack, uint64_t bytes,
                 uint64_t fee);
  void write_off(const net::ConnectionPtr& asker, bool is_silent);
  void pass_on(const proto::ReleaseGrant& report);
  proto::Holdings own_holdings() const;
  Task<proto::Holdings> confirmed_holdings();
  std::shared_ptr<const int> count_ask(uint64_t move);
  Direction direction_of(const net::Connection& asker) const;
  std::string rack_of(const net::Connection& asker) const;  // as AskQueue knows it
  std::string holder_of(Direction direction, const net::Connection& asker) const;  // for Holds
  Account& account_of(const net::ConnectionPtr& asker);
  void charge_for(const net::Connection& asker, Direction direction, uint64_t bytes);

  net::Network& network_;
  ledger::Client& ledger_;
  const int64_t term_;
  const Time vacated_;  // by when no earlier leader granted any more
  Time begins_;
  Time confirmed_until_{};
  std::optional<Time> unanswered_since_;  // its requests to be confirmed
  uint64_t cap_ = 0;
  Time cap_held_until_{};
  bool busy_ = false;
  bool recheck_wanted_ = false;
  bool stopped_ = false;
  CondVar confirmation_wanted_;
  std::array<Holds, 2> holds_;
  const uint64_t inherited_bytes_;  // in doubt, in the fuller direction
  uint64_t holds_sequence_;
  CondVar may_hold_more_;
  std::map<std::string, int64_t> terms_;  // by rack: of the latest leader that has declared

  std::array<Budget, 2> budgets_;
  std::array<std::map<Budget::AskId, Waiter*>, 2> waiters_;
  CondVar changed_;
  std::map<net::ConnectionPtr, Account> accounts_;
  Semaphore gathering_;  // a call needs all of its grants at once, so only one gathers them
  HostShares host_shares_;
  Strangers strangers_;
  std::map<std::string, Semaphore> strangers_asking_;  // by rack: each has one ask in the queue
  OtherLeaders other_leaders_{network_, ledger_,
                              [this](uint64_t bytes) {
                                for (const Direction either : {kOut, kIn}) charge(either, bytes);
                              },
                              [this] { return confirmed_holdings(); }};
  std::set<std::string> reaching_;  // the racks that are being dialled only to be charged
  Duration waited_{};
  std::map<uint64_t, int> asking_;  // by move: it asks once for each of its connections
};

}  // namespace gangway::rack
