#include "cli/roll_text.h"

#include <absl/strings/ascii.h>

#include "base/units.h"
#include "cli/drain_text.h"
#include "cli/text.h"
#include "cli/unlisted.h"

namespace gangway::cli {
namespace {

using api::Roll;

constexpr size_t kMaxRacksShown = 4;

std::string state_of(const Roll& roll) {
  return absl::AsciiStrToLower(Roll::State_Name(roll.state()));
}

std::string step_of(const Roll& roll, const Roll::Rack& rack) {
  switch (rack.step()) {
    case Roll::Rack::RUNNING:
      return "running the command";
    case Roll::Rack::BOOTING:
      return "waiting for its hosts";
    case Roll::Rack::RETURNING:
      return roll.request().return_guests() ? "taking its guests back" : "being uncordoned";
    case Roll::Rack::DONE:
      if (rack.cordoned_for().empty()) return "done";
      return "done, and still cordoned for " + joined(rack.cordoned_for());
    default:
      return absl::AsciiStrToLower(Roll::Rack::Step_Name(rack.step()));
  }
}

size_t count_done(const Roll& roll) {
  return std::ranges::count(roll.racks(), Roll::Rack::DONE, &Roll::Rack::step);
}

std::string what_next(const Roll& roll) {
  std::vector<std::string> cordoned;
  for (const Roll::Rack& rack : roll.racks()) {
    if (rack.step() > Roll::Rack::WAITING &&
        (rack.step() < Roll::Rack::RETURNING ||
         (rack.step() == Roll::Rack::RETURNING && !rack.boots().empty())))
      cordoned.push_back(rack.name());
  }
  std::string text;
  if (!cordoned.empty()) text += fmt::format("It has cordoned {}.\n", joined(cordoned));
  for (const api::Drain& drain : roll.open_drains())
    text += fmt::format("Drain {} goes on.\n", drain.id());
  for (const Roll::Rack& rack : roll.racks()) {
    const bool is_check = rack.step() == Roll::Rack::CHECKING;
    if (roll.state() != Roll::CANCELLED || (!is_check && rack.step() != Roll::Rack::RUNNING) ||
        !rack.failure().empty())
      continue;
    text += fmt::format(
        "Its {} for {} may still run. That rack stays cordoned until the roll's client "
        "reports its end,\nor you make sure of that and run `gangway rolls cancel {} --ended`.\n",
        is_check ? "check" : "command", rack.name(), roll.id());
  }
  if (roll.state() != Roll::STOPPED) return text;
  const char* advice =
      roll.cause() == Roll::WINDOW ? "Repeat the command in the next window"
      : roll.cause() == Roll::COMMAND
          ? "Repeat `gangway roll` to run it again, or add `--ran RACK` if its work is done"
      : roll.cause() == Roll::HOSTS
          ? "Repeat the command to wait again, with `--no-reboot PLACE` if that is not to go down"
          : "Remove the cause, and repeat the command";
  return fmt::format("{}STOPPED at {}. {}.\n", text, roll.stopped_because(), advice);
}

}  // namespace

std::string describe_plan(const api::RollPlan& plan) {
  Columns racks({"RACK", "GUESTS", "MEMORY"});
  std::string notes;
  for (const api::RollPlan::Rack& rack : plan.racks()) {
    racks.add({rack.name(), std::to_string(rack.guests()), format_bytes(rack.memory_bytes())});
    for (const std::string& obstacle : rack.obstacles())
      notes += fmt::format("The roll would stop at {}. {}.\n", rack.name(), obstacle);
    if (!rack.shut_down().empty())
      notes += fmt::format("In {}, these cannot move, and would be asked to shut down: {}.\n",
                           rack.name(), joined(rack.shut_down()));
    if (!rack.inactive_domains().empty())
      notes += fmt::format("Shut off, and not moved: {}.\n", joined(rack.inactive_domains()));
  }
  return fmt::format(
      "{}\n{}About {}, in about {} of draining, besides your commands.\n{}", racks.text(), notes,
      counted(plan.moves(), "move"), format_duration(from_seconds(plan.seconds())),
      plan.first().moves().empty() ? "Nothing was changed.\n"
                                   : "\nThe first drain:\n" + describe_plan(plan.first()));
}

std::string step_line(const Roll& roll, const Roll::Rack& rack) {
  return fmt::format("{}: {}{}{}\n", rack.name(), step_of(roll, rack),
                     rack.waiting_for().empty() ? "" : "; ", rack.waiting_for());
}

std::string drain_line(const Roll& roll, const Roll::Rack& rack) {
  const auto drain = std::ranges::find(roll.open_drains(), rack.drain(), &api::Drain::id);
  return drain == roll.open_drains().end() ? "" : rack.name() + ": " + progress_line(*drain);
}

std::string describe_roll(const Roll& roll) {
  Columns racks({"RACK", "STEP", "DRAINING", "WORK", "DRAINS"});
  std::string stayed;
  const auto time = [](double seconds) {
    return seconds > 0 ? format_duration(from_seconds(seconds)) : "-";
  };
  for (const Roll::Rack& rack : roll.racks()) {
    racks.add({rack.name(), step_of(roll, rack) + (rack.failure().empty() ? "" : ": stopped"),
               time(rack.drain_seconds()), time(rack.work_seconds()), joined(rack.drains(), " ")});
    if (!rack.shut_down().empty())
      stayed += fmt::format("  Shut down in {}: {}\n", rack.name(), joined(rack.shut_down()));
    for (const api::Straggler& guest : rack.stayed()) {
      stayed += fmt::format("  {}{}{}: {}\n", guest.guest(), guest.source().empty() ? "" : " on ",
                            guest.source(), guest.reason());
    }
    stayed += and_more(rack, "stayed", rack.stayed_size());
  }
  return fmt::format("\n{}\n{}Roll {} is {}: {} of {} done, in {}.\n{}", racks.text(), stayed,
                     roll.id(), state_of(roll), count_done(roll),
                     counted(roll.racks_size(), "rack"), counted(roll.moves().committed(), "move"),
                     what_next(roll));
}

std::string describe_rolls(const api::RollList& list) {
  Columns columns({"ROLL", "RACKS", "STATE", "DONE", "MOVES", "STARTED", "BY", "NOTE"});
  for (const Roll& roll : list.rolls()) {
    const auto& racks = roll.request().racks();
    columns.add({roll.id(), first_few({racks.begin(), racks.end()}, kMaxRacksShown), state_of(roll),
                 fmt::format("{}/{}", count_done(roll), racks.size()),
                 std::to_string(roll.moves().committed()), local_time(roll.started_unix_ms()),
                 roll.started_by(), roll.stopped_because()});
  }
  return columns.text();
}

}  // namespace gangway::cli
