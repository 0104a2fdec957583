// The bookkeeping in a roll's record.
#pragma once

#include "control/records.h"

namespace gangway::control {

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
void check_may_run_again(const Records& records, api::Roll roll, const api::Roll::Rack& rack,
                         const api::RollRequest& request);
bool has_had_runner(const api::Roll& roll, uint64_t runner);
void replace_request(api::Roll& roll, const api::RollRequest& request);  // and its window
api::DrainRequest drain_request_of(const Records& records, const api::Roll& roll);  // with no place
void note_stayed(api::Roll::Rack& rack, const api::Drain& drain);
// The time of a plan's drain, and of its return if the roll makes one.
double drain_seconds_of(const api::Roll& roll, const api::Plan& plan);
// These two are empty if the roll may go on.
std::string why_it_failed(const api::Drain& drain);
std::string why_too_late(const api::Roll& roll, double drain_seconds);

}  // namespace gangway::control
