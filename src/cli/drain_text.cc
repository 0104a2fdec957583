#include "cli/drain_text.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <ranges>

#include "base/units.h"
#include "cli/staging_text.h"
#include "cli/text.h"
#include "cli/unlisted.h"
#include "ledger/rules/outcome.h"

namespace gangway::cli {
namespace {

using proto::DrainRecord;

constexpr size_t kMaxUplinksShown = 8;
constexpr size_t kMaxSlowHostsShown = 5;
constexpr int kMaxMovesInPipe = 8;

std::string places(const api::Drain& drain) { return joined(drain.places()); }

// A second attempt finds the pages of the first at its destination, which is no saving.
uint64_t saved_bytes(const api::Savings& savings) {
  const uint64_t saved = savings.zero_bytes() + savings.host_bytes() + savings.rack_bytes() +
                         savings.compression_bytes() + savings.similarity_bytes();
  return saved - std::min(saved, savings.retried_bytes());
}

uint64_t rate_of(const api::Uplink& uplink) {
  return std::max(uplink.out_bits_per_second(), uplink.in_bits_per_second());
}

std::vector<api::Uplink> busiest_uplinks(const api::Drain& drain, size_t max) {
  std::vector<api::Uplink> uplinks(drain.uplinks().begin(), drain.uplinks().end());
  std::ranges::sort(uplinks, std::greater(), rate_of);
  uplinks.resize(std::min(uplinks.size(), max));
  std::ranges::sort(uplinks, {}, &api::Uplink::rack);
  return uplinks;
}

std::string describe_moves(const api::Drain& drain) {
  if (const api::Staged& staged = drain.staged(); is_staging(drain)) {
    return fmt::format("{}/{} staged, {} under way", staged.staged_guests(), staged.guests(),
                       staged.staging_guests());
  }
  const api::MoveTotals& moves = drain.moves();
  std::string text =
      fmt::format("{}/{} moved, {} moving", moves.committed(), moves.guests(), moves.moving());
  if (moves.redirected() > 0) text += fmt::format(", {} redirected", moves.redirected());
  if (moves.throttled() > 0) text += fmt::format(", {} throttled", moves.throttled());
  if (moves.aborted() > 0) text += ", " + counted(moves.aborted(), "abort");
  if (moves.refused() > 0) text += fmt::format(", {} refused", moves.refused());
  return text;
}

// "r02-h02 (link), r02-h07 (disk)", or nothing.
std::string slow_hosts(const api::Drain& drain, bool with_recovered) {
  std::vector<std::string> hosts;
  for (const api::SlowHost& host : drain.slow_hosts()) {
    if (host.recovered() && !with_recovered) continue;
    hosts.push_back(fmt::format("{} ({}{})", host.name(), host.slow(),
                                host.recovered() ? ", for a while" : ""));
  }
  if (with_recovered)  // it is not known whether the unlisted ones have
    hosts.resize(hosts.size() + ledger::count_unlisted(drain, "slow_hosts", hosts.size()));
  return first_few(hosts, kMaxSlowHostsShown);
}

std::vector<std::string> row_of(const api::MovingGuest& guest) {
  return {guest.guest(),
          guest.source() + " → " + guest.destination(),
          seconds(guest.seconds()),
          percent(guest.share_sent(), 1) + " sent",
          "writes " + format_bytes(guest.write_bytes_per_second()) + "/s",
          guest.throttle() > 0 ? "THROTTLED by " + percent(guest.throttle(), 1) : ""};
}

std::string describe_moving(const api::Drain& drain, int most, std::string_view indent) {
  Columns columns;
  for (const api::MovingGuest& guest : drain.moving() | std::views::take(most))
    columns.add(row_of(guest));
  const int unlisted = ledger::count_unlisted(drain, "moving", drain.moving_size());
  const int more = drain.moving_size() - std::min(most, drain.moving_size()) + unlisted;
  return columns.text(indent) + (more > 0 ? fmt::format("{}and {} more\n", indent, more) : "");
}

std::string time_left(const api::Drain& drain) {
  if (!drain.waiting_for().empty()) return "waiting for " + drain.waiting_for();
  if (drain.state() != DrainRecord::RUNNING) return state_of(drain);
  return drain.seconds_left() > 0 ? "about " + seconds(drain.seconds_left()) + " left" : "running";
}

std::string deadline_of(const api::Drain& drain) {
  return local_time(drain.started_unix_ms() + std::llround(1e3 * drain.deadline_seconds()));
}

std::string outlook(const api::Drain& drain) {
  return (drain.misses_deadline() ? "WILL MISS ITS DEADLINE; " : "") + time_left(drain);
}

std::string pauses(const api::Pauses& pause) {
  return fmt::format("median {:.0f} ms, p99 {:.0f} ms, longest {:.0f} ms", pause.p50_ms(),
                     pause.p99_ms(), pause.max_ms());
}

std::string describe_savings(const api::Savings& savings, const std::string& files) {
  Columns columns;
  const auto add = [&](const std::string& what, const char* sign, uint64_t bytes) {
    columns.add({what, fmt::format("{:>9}", (bytes > 0 ? sign : "") + format_bytes(bytes)),
                 fmt::format("{:>4}", percent(bytes, savings.memory_bytes()))});
  };
  add("guests' memory", "", savings.memory_bytes());
  add("written again while moving", "+", savings.rewritten_bytes());
  if (savings.retried_bytes() > 0) add("earlier attempts", "+", savings.retried_bytes());
  if (savings.open_bytes() > 0) add("moves that are still open", "+", savings.open_bytes());
  add("zero pages", "-", savings.zero_bytes());
  add("already on the host", "-", savings.host_bytes());
  add("already in the rack", "-", savings.rack_bytes());
  add("compression and deltas", "-", savings.compression_bytes());
  add("similar pages", "-", savings.similarity_bytes());
  add("crossed the core, with headers" + files, "", savings.wire_bytes());
  return columns.text("  ");
}

std::string describe_setbacks(const api::Drain& drain, Detail detail) {
  const api::MoveTotals& moves = drain.moves();
  const bool has_restarts = moves.restored() + moves.rebooted() > 0;
  const bool has_any =
      has_restarts || moves.aborted() > 0 || drain.resent() > 0 || !drain.uncounted_racks().empty();
  if (detail == Detail::kBrief && !has_any) return "";
  std::string text =
      fmt::format("{}, {} resent", counted(moves.aborted(), "abort"), count_resent(drain));
  if (has_restarts)
    text += fmt::format(", {} restored, {} rebooted", counted(moves.restored(), "guest"),
                        moves.rebooted());
  text += ".\n" + describe_resends(drain);
  if (detail == Detail::kBrief) return text;
  const auto also = [&](uint64_t pages, std::string_view how) {
    if (pages > 0) text += fmt::format("  {} {}\n", counted(pages, "page"), how);
  };
  also(drain.pages().lost_in_flight(), "lost in flight, when a host or a link failed");
  also(drain.pages().lacked_bases(),
       "sent again in full, since the page that each was compressed against was missing");
  also(drain.pages().with_device_state(),
       "of firmware and other small RAM blocks went with device states, and were not shared");
  also(drain.pages_off_rack(), "also crossed, in image replicas that had to leave their rack");
  return text;
}

std::string describe_losses(const api::Drain& drain) {
  std::string text;
  for (const api::Straggler& domain : drain.lost()) {
    const std::string name = domain.guest().empty() ? "any domains there" : domain.guest();
    text += domain.destination().empty() ? fmt::format("DOWN {}: {}.\n", name, domain.reason())
                                         : fmt::format("RESTARTED {}, now on {}: {}.\n", name,
                                                       domain.destination(), domain.reason());
  }
  const auto named = std::ranges::count(drain.lost(), "", &api::Straggler::destination);
  const int64_t down = std::max<int64_t>(0, drain.moves().lost() - named);
  if (down > 0) text += fmt::format("DOWN: {} more.\n", down);
  if (const int64_t more = ledger::count_unlisted(drain, "lost", drain.lost_size()); more > down)
    text += fmt::format("RESTARTED: {} more.\n", more - down);
  for (const api::Straggler& domain : drain.unknown())
    text += fmt::format("UNKNOWN {}: {}.\n", domain.guest(), domain.reason());
  if (const int64_t more = int64_t{drain.moves().unknown()} - drain.unknown_size(); more > 0)
    text += fmt::format("UNKNOWN: {} more.\n", more);
  return text;
}

// For a drain that empties no place.
std::string verdict_on_routes(const api::Drain& drain) {
  if (drain.state() != DrainRecord::FINISHED)
    return fmt::format("Drain {} is {}.\n", drain.id(), state_of(drain));
  const char* which = !ledger::why_guests_are_amiss(drain).empty() ? "NOT every guest is"
                      : !ledger::is_done(drain) ? "When it ended, NOT every guest was"
                      : drain.gone().empty()    ? "Every guest is"
                                                : "Every other guest is";
  return fmt::format("{}{}{} on {}.\n", describe_gone(drain.gone()),
                     and_more(drain, "gone", drain.gone_size()), which, joined(drain.to()));
}

std::string task_of(const api::Drain& drain) {
  if (drain.kind() == DrainRecord::RETURN_GUESTS) return "returning guests to " + places(drain);
  if (drain.kind() == DrainRecord::MOVE_GUESTS)
    return fmt::format("moving {} to {}", places(drain), joined(drain.to()));
  return fmt::format("{} {}{}{}", is_staging(drain) ? "staging" : "emptying", places(drain),
                     drain.to().empty() ? "" : " into ", joined(drain.to()));
}

std::string verdict(const api::Drain& drain) {
  std::string text = describe_losses(drain);
  for (const api::Straggler& domain : drain.stranded())
    text += fmt::format("STRANDED {}: {}.\n", domain.guest(), domain.reason());
  text += and_more(drain, "stranded", drain.stranded_size());
  if (drain.kind() != DrainRecord::EMPTY_PLACES) return text + verdict_on_routes(drain);
  if (drain.state() != DrainRecord::FINISHED) {
    return text + fmt::format("Drain {} is {}. Do not switch off {} yet.\n", drain.id(),
                              state_of(drain), places(drain));
  }
  if (const uint64_t bytes = drain.pages().disk_bytes_resent(); bytes > 0) {
    text += fmt::format("Up to {} of local files crossed again, since the rack had lost them.\n",
                        format_bytes(bytes));
  }
  text += describe_definitions(drain.definitions());
  text += and_more(drain, "definitions", drain.definitions_size());
  std::string inactive;
  for (const std::string& domain : drain.inactive_domains()) inactive += "  " + domain + "\n";
  inactive += and_more(drain, "inactive_domains", drain.inactive_domains_size());
  if (!inactive.empty())
    text += "These domains are defined there but do not run, and were not moved:\n" + inactive;
  if (drain.safe_to_switch_off())
    return text + fmt::format("Safe to switch off: {}.\n", places(drain));
  if (drain.safe_unix_ms() != 0) {
    return text + fmt::format(
                      "At {1} it was safe to cut the power of {0}. It no longer is.\n"
                      "NOT safe to switch off: {0}, because {2}.\n",
                      places(drain), local_time(drain.safe_unix_ms()), drain.not_safe_because());
  }
  return text + fmt::format("NOT safe to switch off: {}, because {}. {}.\n", places(drain),
                            drain.not_safe_because(),
                            drain.result() == DrainRecord::CANCELLED
                                ? "`gangway uncordon` lets guests be placed there again"
                                : "Remove the cause, and drain it again");
}

}  // namespace

std::string cpu_limit_of(const api::Drain& drain) {
  if (drain.cpu_cores() == 0) return "45% of each host's cores";
  return fmt::format("{} of each host's cores", drain.cpu_cores());
}

std::string describe_gone(const google::protobuf::RepeatedPtrField<api::Straggler>& guests) {
  std::string text;
  for (const api::Straggler& guest : guests) {
    const std::string what = guest.guest().empty() ? "Guests may be missing:"
                             : guest.destination().empty()
                                 ? guest.guest() + " was not moved:"
                                 : guest.guest() + " was moved to " + guest.destination() + ", but";
    text += fmt::format("  {} {}\n", what, guest.reason());
  }
  return text;
}

std::string state_of(const api::Drain& drain) {
  if (is_staged(drain) && drain.staged().shortfalls().empty()) return "staged";
  if (is_staged(drain))
    return fmt::format("{}/{} staged", drain.staged().staged_guests(), drain.staged().guests());
  if (drain.staged().expired()) return "expired";
  if (drain.moves().lost() > 0 && drain.result() == DrainRecord::DRAINED)
    return fmt::format("drained, {} down", drain.moves().lost());
  if (drain.moves().unknown() > 0 && drain.result() == DrainRecord::DRAINED)
    return fmt::format("drained, {} unknown", drain.moves().unknown());
  return absl::AsciiStrToLower(drain.state() == DrainRecord::FINISHED
                                   ? DrainRecord::Result_Name(drain.result())
                                   : DrainRecord::State_Name(drain.state()));
}

std::string count_resent(const api::Drain& drain) {
  return (drain.uncounted_racks().empty() ? "" : "at least ") + counted(drain.resent(), "page");
}

std::string describe_resends(const api::Drain& drain) {
  std::string text;
  for (const auto& [cause, pages] : drain.resent_by_cause()) {
    text += fmt::format("  {} resent: {}\n", counted(pages, "page"), cause);
  }
  if (!drain.uncounted_racks().empty()) {
    text += fmt::format("  the count of resends may be too low for {}\n",
                        fmt::join(drain.uncounted_racks(), ", "));
  }
  return text;
}

std::string headline(const api::Drain& drain) {
  if (is_staging(drain)) {
    return fmt::format("Staging {}: {}, cap {}\n", drain.id(), places(drain),
                       format_bit_rate(drain.cap_bits_per_second()));
  }
  return fmt::format(
      "Drain {}: {}, cap {}, pauses up to {}{}\n", drain.id(), task_of(drain),
      format_bit_rate(drain.cap_bits_per_second()), format_duration(drain.max_pause_us() * 1us),
      drain.has_max_slowdown() ? ", slowdown up to " + exact_percent(drain.max_slowdown()) : "");
}

std::string progress_line(const api::Drain& drain) {
  std::string text = fmt::format("{:6.1f} s  {}", drain.elapsed_seconds(), describe_moves(drain));
  for (const api::Uplink& uplink : busiest_uplinks(drain, 1)) {
    text += fmt::format("; {} at {} of its cap", uplink.rack(), percent(uplink.share_of_cap(), 1));
  }
  if (const std::string slow = slow_hosts(drain, /*with_recovered=*/false); !slow.empty()) {
    text += "; slow: " + slow;
  }
  if (is_staging(drain)) return fmt::format("{}; {}\n", text, outlook(drain));
  return fmt::format("{}; {} saved; {}\n{}", text, format_bytes(saved_bytes(drain.savings())),
                     outlook(drain), describe_moving(drain, kMaxMovesInPipe, "            "));
}

std::string progress_screen(const api::Drain& drain) {
  Columns gauges;
  gauges.add({"guests",
              is_staging(drain) ? bar(drain.staged().staged_guests(), drain.staged().guests(), 24)
                                : bar(drain.moves().committed(), drain.moves().guests(), 24),
              describe_moves(drain)});
  for (const api::Uplink& uplink : busiest_uplinks(drain, kMaxUplinksShown)) {
    const bool leaving = uplink.bytes_out() >= uplink.bytes_in();
    gauges.add({uplink.rack() + (leaving ? " out" : " in"), bar(uplink.share_of_cap(), 1, 24),
                fmt::format("{}, cap {}", format_bit_rate(rate_of(uplink)),
                            format_bit_rate(uplink.cap_bits_per_second()))});
  }
  if (is_staging(drain)) return fmt::format("\n{}\n  {}\n", gauges.text("  "), outlook(drain));
  Columns stragglers;
  for (const api::Straggler& guest : drain.stragglers()) {
    if (guest.reason().empty()) continue;
    stragglers.add(
        {guest.guest(), guest.source(), guest.destination().empty() ? "waiting" : "moving",
         guest.attempts() > 0 ? counted(guest.attempts(), "abort") : "", guest.reason()});
  }
  const std::string slow = slow_hosts(drain, /*with_recovered=*/false);
  return fmt::format("\n{}\n  {} gone, {}\n  {} sent, {} saved; pauses: {}\n{}\n{}{}",
                     gauges.text("  "), seconds(drain.elapsed_seconds()), outlook(drain),
                     format_bytes(drain.savings().wire_bytes()),
                     format_bytes(saved_bytes(drain.savings())), pauses(drain.pause()),
                     slow.empty() ? "" : "  slow: " + slow + "\n", stragglers.text("  "),
                     describe_moving(drain, drain.moving_size(), "  "));
}

std::string describe_outcome(const api::Drain& drain, Detail detail) {
  if (is_staging(drain)) return describe_staging(drain);
  const api::MoveTotals& moves = drain.moves();
  std::string text =
      fmt::format("\nMoved {} of {} in {}.\n", moves.committed(), counted(moves.guests(), "guest"),
                  seconds(drain.elapsed_seconds()));
  if (drain.deadline_seconds() > 0 && drain.state() == DrainRecord::FINISHED) {
    const double spare = std::abs(drain.deadline_seconds() - drain.elapsed_seconds());
    text += drain.misses_deadline() ? fmt::format("It MISSED its deadline, {}, by {}.\n",
                                                  deadline_of(drain), seconds(spare))
                                    : fmt::format("It ended {} before its deadline, {}.\n",
                                                  seconds(spare), deadline_of(drain));
  } else if (drain.misses_deadline()) {
    text += fmt::format("It WILL MISS its deadline, {}.\n", deadline_of(drain));
  }
  const uint64_t disk_bytes = drain.pages().disk_bytes();
  const std::string files =
      disk_bytes == 0 ? "" : fmt::format(" and {} of local files", format_bytes(disk_bytes));
  if (detail == Detail::kReport && (moves.committed() > 0 || drain.savings().open_bytes() > 0)) {
    text += describe_savings(drain.savings(), files);
  } else if (moves.committed() > 0) {
    text += fmt::format("Sent {} for {} of memory{}.\n", format_bytes(drain.savings().wire_bytes()),
                        format_bytes(drain.savings().memory_bytes()), files);
  }
  if (drain.has_staged()) text += describe_adopted(drain.staged());
  if (moves.committed() > 0 || drain.pause().max_ms() > 0)
    text += fmt::format("Pauses: {}.\n", pauses(drain.pause()));
  if (moves.pauses_over_limit() > 0) {
    text += fmt::format("{} passed the limit; `gangway drains report {}` lists every move.\n",
                        counted(moves.pauses_over_limit(), "pause"), drain.id());
  }
  if (moves.read_in_full() > 0) {
    text += fmt::format("All memory was read in {}; `gangway drains report {}` says why.\n",
                        counted(moves.read_in_full(), "pause"), drain.id());
  }
  if (moves.broken_promises() > 0) {
    text += fmt::format("BROKEN PROMISE: {} left changed pages unread. See `gangway status`.\n",
                        counted(moves.broken_promises(), "move"));
  }
  if (moves.unreadable() > 0) {
    text +=
        fmt::format("These counts may lack {} whose record is unreadable. See `gangway status`.\n",
                    counted(moves.unreadable(), "move"));
  }
  if (moves.without_stats() > 0) {
    text += fmt::format(
        "These figures may lack bytes and pauses of {} whose source host sent no statistics.\n",
        counted(moves.without_stats(), "attempt"));
  }
  if (moves.pauses_unseen() > 0) {
    text += fmt::format("{} may have been longer, since a daemon died as it resumed the guest.\n",
                        counted(moves.pauses_unseen(), "pause"));
  }
  if (moves.pauses_cancelled() > 0) {
    text +=
        fmt::format("Cancelled and tried again: {}.\n", counted(moves.pauses_cancelled(), "pause"));
  }
  if (moves.devices_wrote() > 0) {
    text += fmt::format("Aborted because loading a device changes memory: {}.\n",
                        counted(moves.devices_wrote(), "attempt"));
  }
  if (!drain.slow_hosts().empty()) {
    text += fmt::format("Slow hosts: {}.\n", slow_hosts(drain, /*with_recovered=*/true));
  }
  if (drain.worst_slowdown() > 0) {
    text += fmt::format(
        "Worst slowdown of a guest, over five seconds: {}{}.\n", percent(drain.worst_slowdown(), 1),
        detail == Detail::kBrief ? fmt::format("; `gangway drains report {}` says who", drain.id())
                                 : "");
  }
  if (moves.redirected() > 0) {
    text += fmt::format("{} had a slow destination, and went to another host of the same rack.\n",
                        counted(moves.redirected(), "move"));
  }
  text += describe_setbacks(drain, detail);
  for (const api::Straggler& guest : drain.refusals()) {
    text += fmt::format("  {} stays on {}: {}\n", guest.guest(), guest.source(), guest.reason());
  }
  text += and_more(drain, "refusals", drain.refusals_size());
  if (!drain.shut_down().empty())
    text += fmt::format("Shut down, since they could not move: {}.\n", joined(drain.shut_down()));
  if (!drain.stalled_on().empty()) {
    text += fmt::format("The drain gave up waiting for {}.\n", drain.stalled_on());
  }
  return text + verdict(drain);
}

std::string describe_drains(const api::DrainList& list) {
  Columns columns({"DRAIN", "PLACES", "STATE", "MOVED", "CAP", "STARTED", "BY", "TOOK"});
  for (const api::Drain& drain : list.drains()) {
    const bool is_plain = drain.kind() == DrainRecord::EMPTY_PLACES || drain.trial();
    columns.add({drain.id(), is_plain ? places(drain) : task_of(drain), state_of(drain),
                 is_staging(drain)
                     ? "-"
                     : fmt::format("{}/{}", drain.moves().committed(), drain.moves().guests()),
                 format_bit_rate(drain.cap_bits_per_second()), local_time(drain.started_unix_ms()),
                 drain.started_by(),
                 seconds(is_staging(drain) ? drain.staged().seconds() : drain.elapsed_seconds())});
  }
  for (const std::string& id : list.unreadable())
    columns.add({id, "-", "unreadable", "-", "-", "-", "-", "-"});
  return columns.text();
}

}  // namespace gangway::cli
