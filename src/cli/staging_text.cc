#include "cli/staging_text.h"

#include "base/units.h"
#include "cli/drain_text.h"
#include "cli/text.h"
#include "cli/unlisted.h"

namespace gangway::cli {
namespace {

std::string describe_lost(const api::Staged& staged) {
  const uint64_t lost = staged.pages().lost_in_flight();
  if (lost == 0) return "";
  return fmt::format("  {} lost in flight, in passes that broke\n", counted(lost, "page"));
}

}  // namespace

std::string describe_staging(const api::Drain& staging) {
  const api::Staged& staged = staging.staged();
  if (staging.state() == proto::DrainRecord::FINISHED) {
    return fmt::format(
        "Staging {} {}, and its pages are erased. It moved no guest, and resent {}.\n{}{}",
        staging.id(), staged.expired() ? "has expired" : "was cancelled", count_resent(staging),
        describe_resends(staging), describe_lost(staged));
  }
  const uint64_t disk_bytes = staged.pages().disk_bytes();
  const std::string files =
      disk_bytes == 0 ? "" : fmt::format(" and {} of local files", format_bytes(disk_bytes));
  std::string text = fmt::format(
      "\nStaged {} of {} in {}: {} of memory{}, for which {} crossed the core.\n",
      staged.staged_guests(), counted(staged.guests(), "guest"), seconds(staged.seconds()),
      format_bytes(staged.memory_bytes()), files, format_bytes(staged.pages().wire_bytes()));
  if (staged.ready() && staged.guests() == 0) text = "\nNo guest there would leave its rack.\n";
  if (staged.changing_bytes() > 0)
    text += format_bytes(staged.changing_bytes()) + " keeps changing, and was left out.\n";
  for (const api::Straggler& guest : staged.shortfalls()) {
    text += fmt::format("  {} on {} is not staged in full: {}\n",
                        guest.guest().empty() ? "what runs" : guest.guest(), guest.source(),
                        guest.reason());
  }
  text += and_more(staged, "shortfalls", staged.shortfalls_size());
  if (!is_staged(staging))
    return text + fmt::format("Staging {} is {}.\n", staging.id(), state_of(staging));
  return text + fmt::format("No guest has moved. `gangway drain {}` will use {} until {}.\n",
                            joined(staging.places(), " "),
                            staged.shortfalls().empty() ? "these pages" : "what it can",
                            local_time(staged.expires_unix_ms()));
}

std::string describe_adopted(const api::Staged& staged) {
  return fmt::format("Staged before that: {} more crossed the core, in {}.\n{}",
                     format_bytes(staged.pages().wire_bytes()), seconds(staged.seconds()),
                     describe_lost(staged));
}

}  // namespace gangway::cli
