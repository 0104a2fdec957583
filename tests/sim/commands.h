// What the simulator's administrators do. Each of these draws its own arguments, tells the audit
// what it has sent and been told, and throws if it is refused or interrupted.
#pragma once

#include "sim/terminal.h"

namespace gangway::sim {

struct Command {
  Task<> (*run)(Terminal&);
  uint64_t weight;          // how often it is given
  bool takes_long = false;  // so it gets a terminal of its own, and others are given meanwhile
};
std::span<const Command> all_commands();

// Tries to move a guest into a place that none may enter.
Task<> try_a_closed_place(Terminal& terminal);

// Gives each `vm settle` that `vm list` advises, and runs the world until they have ended.
void settle_as_advised();

// Some commands, with their arguments.
Task<> uncordon(Terminal& terminal, std::string place, bool brings_back);
Task<api::Status> status(Terminal& terminal);
Task<> cancel_drain(Terminal& terminal, std::string id);

}  // namespace gangway::sim
