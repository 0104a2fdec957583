#pragma once

#include "move/departing_guest.h"
#include "move/host.h"
#include "move/local_disks.h"
#include "move/pause_forecast.h"
#include "move/precopy_policy.h"
#include "move/preparer.h"
#include "rack/pacer.h"

namespace gangway::move {

// Sends a move's pages while its guest runs, round after round, as PrecopyPolicy decides. Loop
// only.
class Precopy {
 public:
  // What it works with. All of that must outlive it.
  struct Parts {
    guest::LocalGuest& guest;
    DepartingGuest& departing;
    guest::MemoryVerifier& verifier;
    DowntimeBudget& budget;
    transfer::PageSender& pages;
    net::Connection& destination;
    rack::Pacer& pacer;
    proto::MoveStats& stats;
    Host& host;
    LeavingDisks* disks = nullptr;  // optional
    std::function<void(proto::MoveProgress&)> add_progress_of_files = [](auto&) {};
  };
  Precopy(Parts parts, uint64_t move, std::string label, PauseForecast forecast);
  static void route(net::Router& router);

  // The steps, in order. The first has the destination start its instance, and may return before
  // that is done. So the second must follow it.
  Task<> begin(const proto::MoveOrder& order);
  Task<> send_first_round();
  // Returns once the pause would fit its limit, or with why it never will.
  Task<std::optional<Error>> converge();
  Task<> approach_pause();           // the guest's pause counts from its return
  Task<Duration> prepay_in_pause();  // returns when to call it again
  bool awaits_destination() const { return awaits_destination_; }  // in begin()
  void save_last_stop(Duration patience) { policy_.save_last_stop(patience); }
  void after_late_pause(const PrecopyPolicy::LatePause& pause);
  void after_cancellation();  // of the switchover; converge() may follow again
  void note_silence();        // of the destination: it has begun, or ended
  void end_turns() {
    turn_.reset();
    last_rounds_.reset();
    alone_.reset();
  }

  void set_urgency(proto::AskGrant::Urgency urgency);
  Preparer& preparer() { return preparer_; }

 private:
  struct Beginning {
    TaskGroup call;
    bool may_offer = false;
    CondVar changed;
  };

  Task<> start_destination(const proto::BeginMove& request);
  Task<> send_cold_pages();
  Task<> send_rounds(std::optional<Error>& why_not);
  Task<PrecopyPolicy::Round> send_round();
  Task<> rest();
  bool is_alone() const;
  bool is_in_the_way() const;
  Task<> stand_aside();
  bool clear_the_host(PrecopyPolicy::Step step);
  bool note_starvation();
  Task<bool> rest_if_starved();
  Task<bool> take_read_turns();
  Task<> prepay_for_pause(size_t pages_left);
  Task<> renew_throttle();
  Task<Duration> poll_guest();
  void check_beside_first_pass(size_t pages_left);
  std::vector<guest::PageRange> take_chunks_behind();
  void check_ahead();
  Duration time_to_read_writes(Duration of) const;
  size_t with_content(size_t pages_due) const;
  void tell_progress(size_t pages_left, bool bulk_done) const;

  const Parts parts_;
  guest::LocalGuest& guest_ = parts_.guest;
  DepartingGuest& departing_ = parts_.departing;
  transfer::PageSender& pages_ = parts_.pages;
  const uint64_t move_;
  const std::string label_;  // for logs
  const PauseForecast forecast_;
  const Time began_ = now();
  PrecopyPolicy policy_;
  Preparer preparer_;
  size_t pages_with_content_ = 1;  // at most, as the move began
  // The first pass goes once round the memory. These two count from where it begins.
  const size_t first_page_;
  size_t pages_passed_ = 0;
  size_t pages_checked_behind_ = 0;
  Time round_ended_at_ = now();
  const std::shared_ptr<Beginning> beginning_ = std::make_shared<Beginning>();
  bool awaits_destination_ = false;
  bool has_begun_ = false;  // in both hypervisors
  bool has_lifted_throttle_ = false;
  FullReads::Turn turn_;
  LastRounds::Turn last_rounds_;
  LastRounds::Alone alone_;
  int times_alone_ = 0;               // since its last pause
  bool has_seen_starvation_ = false;  // so its pause waits for a turn at both hosts
  int rests_for_cores_ = 0;
  std::optional<Time> waits_for_turns_since_;
};

}  // namespace gangway::move
