// The bookkeeping in a roll's record.
#pragma once

#include "control/records.h"

namespace gangway::control {

void set_step(api::Roll::Rack& rack, api::Roll::Rack::Step step);
void count_work(api::Roll::Rack& rack);  // adds the time of its present step
void note_stayed(api::Roll::Rack& rack, const api::Drain& drain);
// These two are empty if the roll may go on.
std::string why_it_failed(const api::Drain& drain);
std::string why_too_late(const api::Roll& roll, double drain_seconds);

}  // namespace gangway::control
