// These functions describe a roll for a person: before, during and after it.
#pragma once

#include <string>

#include "proto/roll.pb.h"

namespace gangway::cli {

std::string describe_plan(const api::RollPlan& plan);
std::string step_line(const api::Roll& roll, const api::Roll::Rack& rack);
std::string drain_line(const api::Roll& roll, const api::Roll::Rack& rack);  // or nothing
std::string describe_roll(const api::Roll& roll);  // ends with what to do next
std::string describe_rolls(const api::RollList& list);

}  // namespace gangway::cli
