#pragma once

#include "rack/grant_stock.h"
#include "rack/member.h"

namespace gangway::rack {

// Keeps one connection across the core within the grants of the rack's leader, whoever that is.
// A fast sender asks ahead, and for many frames at once.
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

  Pacer(Member& member, std::string to_rack)
      : member_(member), to_rack_(std::move(to_rack)), account_(member.grants_to(to_rack_)) {}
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
  Task<> renew(size_t bytes, Time deadline) override;
  void close() override;
  double idle_share() const override { return idle_share_; }
  bool is_relaxed() const override;

 private:
  void ask(size_t bytes, bool is_awaited);
  void ask_for_waiting(size_t least);
  void ask_ahead();
  size_t stock_target() const;
  size_t batch() const;
  double bytes_per_second() const { return member_.view().cap_bits_per_second() / 8.0; }
  Task<size_t> ask_leader(size_t wanted);
  void give_back(size_t unused);

  Member& member_;
  const std::string to_rack_;
  GrantAccount& account_;
  proto::AskGrant::Urgency urgency_ = proto::AskGrant::BULK;
  uint64_t move_ = 0;
  bool closed_ = false;
  double idle_share_ = 1;
  Duration waited_{};
  Time granted_at_{};
  GrantStock stock_;
  CondVar stock_changed_;
  Semaphore turn_;      // at the stock
  size_t waiting_ = 0;  // the bytes that callers wait for, up to one grant each
  std::array<size_t, proto::AskGrant::Urgency_ARRAYSIZE> awaited_{};  // asked for, by urgency
  size_t undelivered_ = 0;                                            // of the acquired bytes
};

}  // namespace gangway::rack
