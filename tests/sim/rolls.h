// `gangway roll` and `gangway rolls cancel`, by proto/roll.proto. An administrator's word, such as
// `--ran` or `--ended`, is given only when it is true, and colleagues wait until it has been sent.
#pragma once

#include "proto/roll.pb.h"
#include "sim/terminal.h"

namespace gangway::sim {

// Runs the client until its roll ends or stops, and returns the last reply. It throws if it is
// refused or interrupted.
Task<api::Roll> roll_racks(Terminal& terminal, api::RollRequest request);

// The same for a roll that is open, with other options and whatever word is true.
Task<api::Roll> repeat_roll(Terminal& terminal, api::Roll roll);

// Adds `--ended` if that is asked for, and true.
Task<> cancel_roll(Terminal& terminal, api::Roll roll, bool may_say_ended);

bool has_client(const api::Roll& roll);  // or another roll of its first rack has
Task<api::RollList> list_rolls(Terminal& terminal);
api::RollRequest draw_roll(const std::vector<std::string>& racks);

}  // namespace gangway::sim
