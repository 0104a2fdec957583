#pragma once

#include "rack/grant_stock.h"
#include "rack/member.h"

namespace gangway::rack {

// Keeps one connection across the core within the grants of the rack's leader, whoever that is.
// While the cap is ample, a fast sender asks ahead, and asks and reports for many frames at once.
class Pacer : public net::Pacer, public std::enable_shared_from_this<Pacer> {
 public:
  // Paces the connection if it leaves the rack and is not paced yet. Never null. A control
  // host's certificate names no rack, so it may say where it stands.
  static std::shared_ptr<Pacer> attach(Member& member, net::Connection& connection,
                                       const std::string& stands_in = "");

  // As Network::dial(), but a handshake with another rack waits for a grant while it is wanted.
  static Task<net::ConnectionPtr> dial(Member& member, std::string rack, std::string name,
                                       std::string address, std::function<bool()> is_wanted);
  // The same, for a caller that has other hosts to try. It outwaits only a change of leader.
  static Task<net::ConnectionPtr> dial(Member& member, std::string rack, std::string name,
                                       std::string address);

  Pacer(Member& member, std::string to_rack) : member_(member), to_rack_(std::move(to_rack)) {}
  void set_urgency(proto::AskGrant::Urgency urgency);
  void set_move(uint64_t id) { move_ = id; }  // the leader favours the moves that would end last

  // Gets one grant ahead of time, from which acquire() is served at once for a short while. So the
  // few messages of a pause do not each wait for two leaders.
  // It returns at the deadline even if no leader has answered.
  Task<> prepay(size_t bytes, Time deadline);

  Duration waited() const { return waited_; }  // for grants, in all
  Time granted_at() const { return granted_at_; }

  Task<size_t> acquire(size_t wanted) override;
  void delivered(size_t bytes, size_t extra, size_t returned) override;
  Task<> renew(size_t bytes, Time granted_at, Time deadline) override;
  void close() override;
  double idle_share() const override { return idle_share_; }
  bool is_relaxed() const override { return stock_target() > 0; }

 private:
  void ask_ahead(size_t bytes, bool is_awaited);
  void give_back_expired();
  size_t stock_target() const;
  size_t bytes_at_cap(Duration time) const;
  void fill_stock();
  void send_report();
  Task<size_t> ask_leader(size_t wanted);
  void follow(net::ConnectionPtr leader);

  Member& member_;
  const std::string to_rack_;
  proto::AskGrant::Urgency urgency_ = proto::AskGrant::BULK;
  uint64_t move_ = 0;
  bool closed_ = false;
  double idle_share_ = 1;
  Duration waited_{};
  Time granted_at_{};
  GrantStock stock_;
  size_t awaited_ = 0;  // asked for, to keep the stock up
  CondVar stock_changed_;
  std::optional<proto::ReleaseGrant> report_;  // that the grantor has yet to hear
  net::ConnectionPtr grantor_;
  proto::GrantAccounts accounts_;  // of every grant since:
  Time accounts_since_{};
  size_t owed_to_grantor_ = 0;
  size_t owed_to_nobody_ = 0;  // granted by earlier leaders
};

}  // namespace gangway::rack
