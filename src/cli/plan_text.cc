// A dry run's plan for a person.
#include "base/units.h"
#include "cli/drain_text.h"
#include "cli/text.h"

namespace gangway::cli {
namespace {

std::string note_on(const api::PlannedMove& move) {
  std::vector<std::string> notes;
  if (!move.refused().empty()) notes.push_back("refused: " + move.refused());
  if (move.priority() != 0) notes.push_back(fmt::format("priority {}", move.priority()));
  if (move.refused().empty() && move.disk_bytes() > 0)
    notes.push_back(fmt::format("and up to {} of local files", format_bytes(move.disk_bytes())));
  if (!move.throttled().empty()) notes.push_back("slowed: " + move.throttled());
  if (!move.reads_all_because().empty()) {
    notes.push_back(fmt::format("its pause reads all memory, in about {}: {}",
                                seconds(move.pause_seconds()), move.reads_all_because()));
  }
  return joined(notes, "; ");
}

}  // namespace

std::string describe_definitions(
    const google::protobuf::RepeatedPtrField<api::Straggler>& domains) {
  std::string text = domains.empty() ? "" : "The definitions of domains that are shut off:\n";
  for (const api::Straggler& domain : domains) {
    const std::string files =
        domain.disk_bytes() == 0
            ? ""
            : fmt::format(", with {} of local files", format_bytes(domain.disk_bytes()));
    text += domain.destination().empty()
                ? fmt::format("  {} stays on {}: {}\n", domain.guest(), domain.source(),
                              domain.reason())
                : fmt::format("  {}: from {} to {}{}\n", domain.guest(), domain.source(),
                              domain.destination(), files);
  }
  return text;
}

std::string describe_plan(const api::Plan& plan) {
  Columns moves({"GUEST", "FROM", "TO", "MEMORY", "TO CROSS", "NOTE"});
  size_t refused = 0;
  for (const api::PlannedMove& move : plan.moves()) {
    refused += move.refused().empty() ? 0 : 1;
    moves.add({move.guest(), move.source(), move.refused().empty() ? move.destination() : "-",
               format_bytes(move.memory_bytes()), format_bytes(move.core_bytes()), note_on(move)});
  }
  Columns uplinks({"UPLINK", "CAP", "OUT", "IN"});
  for (const api::PlannedUplink& uplink : plan.uplinks()) {
    uplinks.add({uplink.rack(), format_bit_rate(uplink.cap_bits_per_second()),
                 format_bytes(uplink.bytes_out()), format_bytes(uplink.bytes_in())});
  }
  std::string text = fmt::format(
      "{}\n{}\n{} with {} of memory: {} zero, {} shared.\n"
      "About {} would cross the core, in about {} at a cap of {}.\n",
      moves.text(), uplinks.text(), counted(plan.moves_size() - refused, "guest"),
      format_bytes(plan.memory_bytes()), percent(plan.zero_bytes(), plan.memory_bytes()),
      percent(plan.shared_bytes(), plan.memory_bytes()), format_bytes(plan.core_bytes()),
      seconds(plan.seconds()), format_bit_rate(plan.cap_bits_per_second()));
  if (!plan.staging().empty()) {
    text +=
        fmt::format("Staging {} has {} that is still good: {} of the memory that is not zero.\n",
                    plan.staging(), format_bytes(plan.staged_bytes()),
                    percent(plan.staged_bytes(), plan.memory_bytes() - plan.zero_bytes()));
  }
  if (plan.similarity_bytes() > 0) {
    text += fmt::format(
        "That assumes {} saved by compressing against similar pages, which is done only while the "
        "cap is full.\n",
        format_bytes(plan.similarity_bytes()));
  }
  if (plan.host_seconds() > plan.seconds()) {
    text += fmt::format(
        "The hosts may be the bottleneck, and not the cap: the busiest could need {}.\n",
        seconds(plan.host_seconds()));
  }
  if (!plan.shut_down().empty()) {
    text += fmt::format("These cannot move, and would be asked to shut down: {}.\n",
                        joined(plan.shut_down()));
  } else if (refused > 0) {
    text += counted(refused, "guest") + " would be left behind.\n";
  }
  text += describe_gone(plan.gone());
  text += describe_definitions(plan.definitions());
  if (!plan.inactive_domains().empty()) {
    text += fmt::format("These domains are shut off, and would stay defined there:\n  {}\n",
                        fmt::join(plan.inactive_domains(), "\n  "));
  }
  if (!plan.obstacles().empty()) {
    text += fmt::format(
        "The drain would wait for these, and end as NOT safe unless they change:\n  {}\n",
        fmt::join(plan.obstacles(), "\n  "));
  }
  if (plan.unsurveyed() > 0) {
    text += counted(plan.unsurveyed(), "guest") +
            " could not be sampled, and may send less than this.\n";
  }
  if (plan.unasked_hooks() > 0) {
    text += fmt::format("A before_move hook may yet veto {}. A dry run does not run hooks.\n",
                        counted(plan.unasked_hooks(), "move"));
  }
  if (plan.unasked_instances() > 0) {
    text += fmt::format(
        "Nova's scheduler has not judged {}, and may yet refuse. The coordinator's "
        "log may say why.\n",
        counted(plan.unasked_instances(), "move"));
  }
  if (!plan.deadline_obstacle().empty()) {
    text += fmt::format("That misses the deadline of {} at any cap, because {}.\n",
                        seconds(plan.deadline_seconds()), plan.deadline_obstacle());
  } else if (plan.deadline_seconds() > 0) {
    text += fmt::format("{} {} the deadline of {}, which needs a cap of at least {}.\n",
                        refused > 0 ? "Moving the others" : "That",
                        plan.meets_deadline() ? "meets" : "misses",
                        seconds(plan.deadline_seconds()), format_bit_rate(plan.cap_for_deadline()));
  }
  return text + "Nothing was changed.\n";
}

}  // namespace gangway::cli
