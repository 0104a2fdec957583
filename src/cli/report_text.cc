// A drain's report for a person, with a row for each attempt at a move.
#include <absl/strings/ascii.h>

#include "base/units.h"
#include "cli/drain_text.h"
#include "cli/staging_text.h"
#include "cli/text.h"

namespace gangway::cli {
namespace {

// Where a move's time went, besides its pause.
std::string phases_of(const proto::MoveRecord& move) {
  const bool was_handed_over = move.handed_over_unix_ms() != 0;
  const int64_t copied = was_handed_over ? move.handed_over_unix_ms() : move.decided_unix_ms();
  const auto time = [](Duration length) { return format_duration(std::max(length, Duration())); };
  const Duration pause = (was_handed_over ? move.stats().pause().root_sent_us() : 0) * 1us;
  std::string text = "copy " + time((copied - move.opened_unix_ms()) * 1ms - pause);
  if (const Duration waited = move.stats().uplink_wait_us() * 1us; waited >= 1ms)
    text += fmt::format(" ({} at the cap)", time(waited));
  return was_handed_over ? text + ", commit " + time((move.decided_unix_ms() - copied) * 1ms)
                         : text;
}

std::string describe_slowed(const api::Report& report) {
  if (report.slowed().empty()) return "";
  Columns columns({"SLOWED", "TENANT", "FROM", "UNTIL", "FOR", "BY UP TO", "WORST 5 S", "WHY"});
  for (const api::SlowedGuest& guest : report.slowed()) {
    const bool is_timed = guest.from_unix_ms() != 0;
    columns.add({guest.guest(), guest.tenant().empty() ? "-" : guest.tenant(),
                 is_timed ? local_time(guest.from_unix_ms()) : "-",
                 is_timed ? local_time(guest.until_unix_ms()) : "-",
                 is_timed ? seconds(guest.seconds()) : "-", percent(guest.throttle(), 1),
                 percent(guest.slowdown(), 1), guest.reason()});
  }
  return "\n" + columns.text();
}

}  // namespace

std::string describe_report(const api::Report& report) {
  Columns moves({"GUEST", "FROM", "TO", "OUTCOME", "TOOK", "SENT", "PAUSE", "STORE", "MOVE",
                 "TIME WENT TO", "NOTE"});
  for (const proto::MoveRecord& move : report.moves()) {
    const proto::MoveStats& stats = move.stats();
    std::string note = move.reason();
    if (stats.throttled() > 0) {
      note += fmt::format("{}throttled by up to {}", note.empty() ? "" : "; ",
                          percent(stats.throttled(), 1));
    }
    if (move.pause_end_unseen())
      note += fmt::format("{}its pause may have been longer", note.empty() ? "" : "; ");
    moves.add({move.guest(), move.source(), move.destination(),
               absl::AsciiStrToLower(proto::MoveRecord::Outcome_Name(move.outcome())),
               format_duration((move.decided_unix_ms() - move.opened_unix_ms()) * 1ms),
               format_bytes(stats.pages().wire_bytes()),
               move.known_pause_us() > 0 ? format_duration(move.known_pause_us() * 1us) : "-",
               stats.pause().store_us() > 0 ? format_duration(stats.pause().store_us() * 1us) : "-",
               fmt::format("{:016x}", move.id()), phases_of(move), note});
  }
  Columns restarts;
  for (const proto::EventRecord& event : report.restarts()) {
    restarts.add({local_time(event.unix_ms()), event.subject(), event.kind(), event.text()});
  }
  return fmt::format(
      "{}Started by {} at {}.\n{}\n{}{}{}{}", headline(report.drain()), report.drain().started_by(),
      local_time(report.drain().started_unix_ms()),
      report.drain().reason().empty() ? "" : "Reason: " + report.drain().reason() + "\n",
      is_staging(report.drain()) ? "" : moves.text() + describe_slowed(report),
      report.restarts().empty() ? "" : "\n", restarts.text(),
      describe_outcome(report.drain(), Detail::kReport));
}

}  // namespace gangway::cli
