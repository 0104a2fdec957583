// The bookkeeping in a roll's record.
#pragma once

#include "control/state/places.h"

namespace gangway::control {

inline bool is_open(const api::Roll& roll) { return roll.state() <= api::Roll::STOPPED; }
// Whether the roll has begun with the rack, and has not finished.
inline bool is_out(const api::Roll::Rack& rack) {
  return rack.step() != api::Roll::Rack::WAITING && rack.step() != api::Roll::Rack::DONE;
}
// A roll waits for a rack's hosts before its check, and again after it.
inline bool awaits_hosts(const api::Roll::Rack& rack) {
  return rack.step() == api::Roll::Rack::BOOTING ||
         (rack.step() == api::Roll::Rack::RETURNING && !rack.boots().empty());
}
Hold::State state_of_hold(const api::Roll& roll, const api::Roll::Rack& rack);
// Whether the command may be running, or a reboot may be due.
bool may_be_going_down(const Records& records, const api::Roll& roll, const api::Roll::Rack& rack);
void note_exemptions(const api::RollRequest& request, api::Roll::Rack& rack);  // in its boots
api::Roll with_boots_of_holds(const Records& records, api::Roll roll);
std::string reason_of(const api::Roll& roll);  // of its drains and its holds

void set_step(api::Roll::Rack& rack, api::Roll::Rack::Step step);
inline bool is_at_work(const api::Roll::Rack& rack) {
  return rack.step() >= api::Roll::Rack::RUNNING && rack.step() <= api::Roll::Rack::CHECKING &&
         rack.failure().empty();
}
// Adds the time of its present step.
void count_work(api::Roll::Rack& rack, int64_t until_unix_ms = unix_ms());
// Likewise, for a step that has lost its client. Only the time that it is known to have taken
// counts.
void count_interrupted_work(const Records& records, const api::Roll& roll, api::Roll::Rack& rack);
// Throws Error::kConflict if an earlier run of the rack's command may yet act, and `request` does
// not overrule that.
void check_may_run_again(const Records& records, const api::Roll& roll, const api::Roll::Rack& rack,
                         const api::RollRequest& request);
// The request for the roll's drains, with only those limits that `next` changes.
api::DrainRequest changed_limits(const api::Roll& roll, const api::RollRequest& next);
void replace_request(api::Roll& roll, const api::RollRequest& request);  // and its window
api::DrainRequest drain_request_of(const Records& records, const api::Roll& roll);  // with no place
void note_stayed(api::Roll::Rack& rack, const api::Drain& drain);
// The time of a plan's drain, and of its return if the roll makes one.
double drain_seconds_of(const api::Roll& roll, const api::Plan& plan);
// These two are empty if the roll may go on.
std::string why_it_failed(const api::Drain& drain);
std::string why_too_late(const api::Roll& roll, double drain_seconds);

std::string staging_reason_of(const api::Roll& roll);
// If this is a roll's staging: the guests that the roll will take home before it drains another
// rack.
Names visitors_of(const Records& records, const proto::DrainRecord& staging);

}  // namespace gangway::control
