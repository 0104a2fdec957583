#pragma once

#include "guest/copy.h"
#include "move/clerk.h"
#include "move/convergence.h"
#include "move/rehearsals.h"
#include "rack/pacer.h"
#include "transfer/page_sender.h"

namespace gangway::move {

// The source's end of one move, from opening it to knowing its outcome. Loop only.
class Sender {
 public:
  Sender(Clerk& clerk, rack::Member& member, std::shared_ptr<guest::Copy> copy,
         proto::MoveOrder order, dedup::Departures& departures);

  // With kRun the guest is running here. With kEnd it is the caller's to destroy. It does not
  // return while the outcome is unknown.
  Task<Verdict> run();
  bool has_opened() const { return opened_; }
  bool overran_its_pause() const { return overran_; }
  void cancel(std::string reason);

 private:
  struct Preparation {
    bool running = false;
    int slow_ones = 0;
    Duration took{};  // the quicker of the last two, since a round in full flow delays one
    Duration last_took = Duration::max();
    Time lasts_until{};
    Signal changed;
  };

  Task<> transfer();
  Task<Duration> mind_guest();
  Task<> connect();
  Task<> send_cold_pages();
  Task<> wait_for_turn();
  Task<> converge(Convergence& convergence, Rehearsals& rehearsals);
  void keep_prepared();
  Task<> sit_out(Time until);
  Task<> rehearse(Rehearsals& rehearsals);
  Task<> slow_to(double share);
  Task<bool> pause_and_seal(Convergence& convergence, bool keep_move_if_late);
  Task<> resume();
  void fail(proto::MoveRecord::Blame blame, const Error& error);
  void set_urgency(proto::AskGrant::Urgency urgency);
  Task<> account(Verdict verdict);

  Clerk& clerk_;
  rack::Member& member_;
  dedup::Departures& departures_;
  const std::shared_ptr<guest::Copy> copy_;
  const proto::MoveOrder order_;
  const std::string label_;  // for logs
  proto::Gang gang_;
  Duration max_pause_{};
  Handover handover_;
  bool opened_ = false;
  bool overran_ = false;
  bool told_of_waiting_ = false;

  net::ConnectionPtr connection_;
  std::shared_ptr<rack::Pacer> pacer_;
  std::shared_ptr<dedup::Crossings> crossings_;
  std::shared_ptr<transfer::PageSender> offers_;
  std::optional<Error> failure_;

  const std::shared_ptr<Preparation> preparation_ = std::make_shared<Preparation>();
  double slowing_ = 0;
  std::optional<Time> paused_at_;
  proto::MoveAccount account_;
};

}  // namespace gangway::move
