#pragma once

#include <list>

#include "control/drain/forecast.h"
#include "control/drain/guest_progress.h"
#include "control/drain/plan.h"

namespace gangway::control {

// Carries out one open drain: plans it, keeps each source rack supplied with orders, and closes it.
// All that it knows can be rebuilt from the ledger, as it is when a coordinator takes over.
//
//   drain.cc           follows the ledger, and plans
//   drain_orders.cc    turns the plan into orders, a few at a time
//   drain_progress.cc  says how far it is, and closes it
class Drain : public std::enable_shared_from_this<Drain> {
 public:
  Drain(ClusterView& cluster, const proto::DrainRecord& record,
        std::function<OtherDrains()> others);

  // The drain's record must still be open.
  void step(const Changes& changes);
  void add_specs(std::map<std::string, RackSpec>& specs) const;
  void add_reservations(OtherDrains& others) const;

  void reclaim_space() const;  // once it has finished

  api::Drain progress(const proto::DrainRecord& current) const;
  bool includes(const std::string& guest) const { return leavers_.contains(guest); }

 private:
  // The guests that are to leave one rack.
  struct Source {
    std::list<GuestProgress*> queue;  // those ordered or waiting with a destination, in order
    size_t guests = 0;
    // As of the last step.
    std::vector<const GuestProgress*> ordered;
    size_t moving = 0;
    double bytes_left = 0;
  };

  const std::string& id() const { return record_.gang().id(); }
  void note_guest(const std::string& name);
  GuestProgress& note_leaver_of(const proto::MoveRecord& move);
  void note_move(const proto::MoveRecord& move);
  bool is_undisturbed(const proto::MoveRecord& move, const GuestProgress& leaver) const;
  bool is_busy(const std::string& rack) const;
  void set_stage(GuestProgress& leaver, GuestProgress::Stage stage);
  void withdraw(GuestProgress& leaver);
  void touch(const std::string& rack);

  void consider_planning();
  void consider_surveying();
  bool awaits_survey() const;
  Task<> survey(std::vector<std::string> unknown, std::vector<std::string> doubtful);
  Task<> plan();
  PlanRequest plan_request() const;
  void adopt(const Plan& plan);

  void give_orders();
  void take_stock(const std::string& rack, Source& source);
  void give_orders(Source& source, size_t most);
  void consider_trial();
  bool is_due(const GuestProgress& leaver) const;
  bool is_possible(const GuestProgress& leaver) const;
  bool order(GuestProgress& leaver);  // false if its destination no longer has the room

  std::vector<const proto::GuestRecord*> uncommitted() const;  // whose commits the drain needs
  void update_forecast();
  double planned_seconds_left() const;
  std::string blocked_on() const;
  void consider_closing();
  bool has_all_accounts() const;  // that may still be expected
  bool may_have_resent() const;
  bool may_have_lost_record(const std::string& rack) const;
  std::vector<const proto::MoveRecord*> moves_into(const std::string& rack) const;
  proto::Tally tally_of(const std::string& rack) const;
  bool is_exact(const std::string& rack, const proto::TallyReply& tally) const;
  Task<> close();
  Task<> count_resends(std::string rack, api::Drain& summary);
  void add_leavers(api::Drain& progress) const;
  api::Straggler describe(const GuestProgress& leaver) const;

  ClusterView& cluster_;
  proto::DrainRecord record_;
  const std::function<OtherDrains()> others_;
  const Time began_ = now();

  std::map<std::string, GuestProgress> leavers_;  // never removed
  std::array<size_t, GuestProgress::kDown + 1> in_stage_{};
  std::set<GuestProgress*> moving_;
  std::map<std::string, Source> sources_;
  std::map<std::string, api::Uplink> touched_;    // the racks it uses, with their counters at first
  Names entered_;                                 // those of them that a move was opened into
  std::map<std::string, uint64_t> pages_astray_;  // by guest
  Time last_decision_;
  const GuestProgress* last_tried_ = nullptr;  // alone

  Survey survey_;
  bool surveying_ = false;
  Time surveyed_;  // when the last survey began
  Time next_survey_;

  bool planning_ = false;
  bool stale_plan_ = true;
  bool leavers_changed_ = false;  // since the last plan began
  Time next_plan_;
  size_t waiting_when_planned_ = 0;
  std::vector<uint64_t> destination_caps_;  // of the racks that the last plan fills
  bool unplaced_ = false;                   // the last plan left somebody out
  size_t withdrawing_ = 0;                  // orders that may still be opened
  Forecast forecast_;
  double planned_seconds_ = 0;  // by the first plan, if this coordinator began the drain

  bool closing_ = false;
  Time next_closing_;
  std::optional<Time> refusing_since_;  // with nothing else left to wait for
};

}  // namespace gangway::control
