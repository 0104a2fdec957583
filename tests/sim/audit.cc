#include "sim/audit.h"

#include <set>

#include "base/lists.h"
#include "ledger/rules/guests.h"
#include "sim/fakes/disk.h"
#include "sim/fakes/guests.h"
#include "sim/fakes/libvirt.h"
#include "sim/fakes/store.h"
#include "sim/saved_image.h"
#include "sim/unreadable.h"

namespace gangway::sim {
namespace {

using proto::GuestRecord;
using proto::MoveRecord;

// By drain.
auto& committed_at = *new std::map<std::string, std::vector<Time>>;
auto& finished_at = *new std::map<std::string, Time>;

template <typename Record>
Record parse(const std::string& bytes) {
  Record record;
  require(record.ParseFromString(bytes), "a record is unreadable");
  return record;
}

// Whether a log holds more than the frames of its images. One that has an unreadable image may.
bool has_garbage(const Machine& machine, const Path& log) {
  std::set<vault::Extent> needed;
  for (const auto& [name, record] : the_store().all<GuestRecord>("guests")) {
    const proto::Image& image = record.image();
    if (log.stem() == fmt::format("{}.{:016x}", image.gang(), image.log()) &&
        std::ranges::count(ledger::hosts_named_by(record), machine.name) != 0 &&
        !saved_image(machine, image, &needed)) {
      return false;
    }
  }
  std::string content = read_file(log);
  for (const vault::Extent extent : needed) {
    if (extent.end() <= content.size()) std::fill_n(&content[extent.offset()], extent.size(), '\0');
  }
  constexpr size_t kFlippedBits = 16;  // more than any fault flips
  return needed.empty() || content.size() - std::ranges::count(content, '\0') > kFlippedBits;
}

std::string garbage_in_vaults() {
  for (const Machine& machine : world().machines) {
    if (!machine.powered || !exists(machine.data_dir() / "vault")) continue;
    if (machine.disk_fault != Machine::kSound) continue;  // nothing can be removed from it
    for (const auto& log : std::filesystem::directory_iterator(machine.data_dir() / "vault")) {
      if (has_garbage(machine, log)) return log.path().string() + " has not been reclaimed";
    }
  }
  return "";
}

auto& switched_off = *new std::set<std::string>;  // racks that have been called safe

void check_placement(const GuestRecord& after) {
  const std::string& name = after.definition().name();
  for (const std::string& host : ledger::hosts_named_by(after)) {
    require(!switched_off.contains(machine_named(host).rack),
            "promise 4: {} needs {}, which was called safe to switch off", name, host);
  }
  const auto groups = the_store().all<proto::GroupRecord>("groups");
  const auto group = groups.find(after.definition().group());
  if (group == groups.end()) return;
  uint32_t moving = after.has_move() || after.has_uncommitted();
  for (const auto& [other_name, other] : the_store().all<GuestRecord>("guests")) {
    if (other_name == name || other.definition().group() != group->first) continue;
    moving += other.has_move() || other.has_uncommitted();
    require(other.owner() != after.owner(), "{} and {} share a host", name, other_name);
  }
  require(moving <= group->second.max_moving(), "{} guests of a group move at once", moving);
}

bool is_same(const proto::Image& one, const proto::Image& other) {
  return one.log() == other.log() && one.manifest() == other.manifest();
}

void check_copy(const std::string& guest, const std::string& host, const proto::Image& image,
                const std::optional<GuestState>& state) {
  const Machine& machine = machine_named(host);
  require(machine.disk_damaged || saved_image(machine, image) == state,
          "promise 4: the image of {} is said to be on {}, but is not synced there", guest, host);
}

void check_new_copies(const GuestRecord& before, const proto::Image& image,
                      const std::optional<GuestState>& state) {
  const proto::Image& old =
      is_same(image, before.image()) ? before.image() : before.uncommitted().previous_image();
  for (const std::string& host : image.hosts()) {
    if (is_same(image, old) && has(old.hosts(), host)) continue;
    check_copy(before.definition().name(), host, image, state);
    if (!before.has_uncommitted()) note("a replica of an image was made again");
    if (before.has_uncommitted() && has(old.wanted(), host)) note("an image was saved by repair");
  }
}

// Whether each move that was handed over has ended with its new image, by its guest's record.
auto& kept_its_image = *new std::map<uint64_t, bool>;

// The move that was opened in place of each redirected one, by its guest's record.
auto& successors = *new std::map<uint64_t, uint64_t>;

void check_end_of_move(const GuestRecord& before, const GuestRecord& after) {
  const std::string& name = after.definition().name();
  Tenant& tenant = tenants().at(name);
  if ((kept_its_image[before.instance()] = is_same(after.image(), before.image()))) {
    const auto& hosts = after.image().hosts();
    require(std::set(hosts.begin(), hosts.end()).size() >= 2, "promise 4: {} has not two copies",
            name);
    for (const std::string& host : hosts) {
      require(machine_named(host).rack == machine_named(before.owner()).rack,
              "promise 4: {} is committed with a copy in another rack", name);
      check_copy(name, host, after.image(), tenant.uncommitted_image);
    }
    tenant.image = tenant.uncommitted_image;
    tenant.paused_copy = nullptr;
    return;
  }
  require(is_same(after.image(), before.uncommitted().previous_image()),
          "promise 4: {} has lost its image to an aborted move", name);
  if (after.instance() == before.uncommitted().source_instance()) return;
  if (tenant.lost) {
    require(!tenant.has_paused_copy() || tenant.writes_to_disk,
            "promise 3: {} is not restored from its paused instance", name);
    note("a move lost both its copies before its commit");
  } else {
    require(machine_named(before.owner()).disk_damaged,
            "promise 4: the image of {} is given up, though its host has kept all of it", name);
  }
  tenant.paused_copy = nullptr;
}

void check_guest(const GuestRecord& before, const GuestRecord& after) {
  const std::string& name = after.definition().name();
  Tenant& tenant = tenants().at(name);
  if (after.instance() != before.instance()) {
    require(after.epoch() == before.epoch() + 1, "{} changed instance but not epoch", name);
    require(!tenant.is_running(), "promise 3: {} is given away while it runs", name);
  }
  if (before.has_move() && after.instance() == before.move().id()) {
    require(after.has_uncommitted(), "promise 4: {} is committed by its handover", name);
    require(is_same(after.uncommitted().previous_image(), before.image()),
            "promise 4: {} has lost its image before its next commit", name);
    tenant.handed_to = after.instance();
    tenant.uncommitted_image = tenant.truth;
    tenant.paused_copy = tenant.runner;
  }
  if (before.has_move() && after.has_move() && before.move().id() != after.move().id()) {
    const std::string& rack = machine_named(before.move().destination()).rack;
    require(machine_named(after.move().destination()).rack == rack &&
                after.move().gang() == before.move().gang(),
            "promise 5: a move of {} is redirected away from its pages", name);
    successors[before.move().id()] = after.move().id();
  }
  if (before.has_uncommitted() && !after.has_uncommitted()) check_end_of_move(before, after);
  check_new_copies(before, after.image(),
                   after.has_uncommitted() ? tenant.uncommitted_image : tenant.image);
  check_new_copies(before, after.uncommitted().previous_image(), tenant.image);
}

// The store tells of a transaction's guest before its move.
void check_move(const std::string& before, const MoveRecord& after) {
  require((after.outcome() == MoveRecord::COMMITTED) == kept_its_image[after.id()],
          "promise 4: the outcome of a move of {} is not what became of its image", after.guest());
  const bool redirected = after.outcome() == MoveRecord::REDIRECTED;
  require(redirected == successors.contains(after.id()) &&
              (!redirected || after.successor() == successors[after.id()]),
          "promise 2: the outcome of a move of {} is not what followed it", after.guest());
  if (redirected) {
    require(after.stats().pages().lost_in_flight() == 0, "promise 5: a redirect lost pages of {}",
            after.guest());
    if (after.stats().pages().crossed() > 0) note("a move was redirected after pages had crossed");
    if (after.stats().rounds() > 0) note("a move was redirected in its rounds");
  }
  if (after.stats().cancelled_pause_us_size() > 0) note("a pause was cancelled");
  const proto::PauseStats& pause = after.stats().pause();
  require(pause.pages_wrongly_unread() == 0, "promise 1: {} had unread changes", after.guest());
  if (after.outcome() == MoveRecord::COMMITTED && pause.has_source()) {
    note(pause.source().read_all() ? "a pause read all memory"
                                   : "a pause read only what was written");
  }
  if (after.stats().pages().found_by_sweep() > 0) note("the sweep found a missed write");
  if (after.stats().pages().crossed_as_delta() > 0) note("a page crossed as a delta");
  if (after.stats().pages().own_bases() > 0) note("a base was in the same guest");
  if (after.stats().pages().shared_bases() > 0) note("a base was in another guest");
  if (after.stats().pages().lacked_bases() > 0) note("a base was missing or wrong");
  if (after.stats().pages().offers_repeated() > 0) note("an offer was repeated with all names");
  if (after.stats().pages().lost_in_flight() > 0) note("pages were lost in flight");
  if (after.outcome() == MoveRecord::COMMITTED && after.source_check() != MoveRecord::CHECKED) {
    const int64_t opened_ms = after.opened_unix_ms();
    const Time opened(opened_ms * 1ms - std::chrono::years(50));  // as in fakes/clock.cc
    require(machine_named(after.source()).out_until >= opened,
            "promise 1: {} is committed without its source's check", after.guest());
    note("a source failed before its check");
  }
  if (!before.empty()) {
    require(parse<MoveRecord>(before).outcome() == after.outcome(),
            "promise 2: a move of {} has two outcomes", after.guest());
  } else if (after.outcome() == MoveRecord::ABORTED) {
    note("a move was aborted: " + MoveRecord::AbortCause_Name(after.abort_cause()));
    if (after.reason().ends_with("before its handover arrived"))
      note("a handover outlived its boot");
  } else {
    if (after.outcome() == MoveRecord::COMMITTED) committed_at[after.gang()].push_back(now());
    note("a move was " + MoveRecord::Outcome_Name(after.outcome()));
  }
}

// When a finished drain says that it counted its resends, rounded up. That is its own word, so it
// is held to what the store saw.
Time time_of_count(const api::Drain& drain) {
  const auto unix_ms = drain.started_unix_ms() + std::llround(drain.elapsed_seconds() * 1000);
  const Time said(unix_ms * 1ms - std::chrono::years(50));  // as in fakes/clock.cc
  if (!domains().empty()) return said + 1ms;                // their audit watches the store instead
  require(said <= finished_at.at(drain.id()), "a drain says that it ended after it was recorded");
  require(std::ranges::all_of(committed_at[drain.id()], [&](Time at) { return at < said + 1ms; }),
          "a drain says that it ended before its last commit");
  return said + 1ms;
}

// Whether no host that sent to this one in a gang has been out, so that each knows what it sent.
bool senders_stayed(const Machine& receiver, const std::string& gang, Time began) {
  return std::ranges::none_of(the_store().all<MoveRecord>("moves"), [&](const auto& entry) {
    const MoveRecord& move = entry.second;
    return move.gang() == gang && move.destination() == receiver.name &&
           machine_named(move.source()).out_until >= began;
  });
}

// The pages of a gang that crossed into a rack again: of all that arrived, and of those that were
// then in the rack's keeping, unless excused. The format is in lab/README.md.
std::pair<uint64_t, uint64_t> count_duplicates(
    const std::string& gang, const std::function<bool(const Machine&, Time kept_at)>& is_excused) {
  struct Record {
    uint32_t kind, pages;
    uint64_t batch, wire_bytes;
    int64_t time;
    uint64_t gang, tenant;
  };
  std::map<std::tuple<std::string, uint64_t, std::string>, std::pair<uint64_t, uint64_t>>
      core_transfers;
  for (const Machine& machine : world().machines) {
    if (!std::filesystem::exists(machine.arrivals_log())) continue;
    const std::string log = read_file(machine.arrivals_log());
    std::map<uint64_t, std::string> batches;
    for (size_t at = 0; at < log.size();) {
      const auto record = load<Record>(&as_bytes(log)[at]);
      at += sizeof record;
      std::string& digests = batches[record.batch];
      digests += log.substr(at, record.pages * sizeof(page::Digest));
      at += record.pages * sizeof(page::Digest);
      if (record.gang != page::hash_text(gang) || record.kind > 2) continue;
      if (record.kind == 2 && is_excused(machine, Time(record.time * 1ns))) continue;
      for (size_t i = 0; i < digests.size(); i += sizeof(page::Digest)) {
        auto& [arrived, kept] =
            core_transfers[{machine.rack, record.tenant, digests.substr(i, sizeof(page::Digest))}];
        ++(record.kind == 1 ? arrived : kept);
      }
    }
  }
  std::pair<uint64_t, uint64_t> duplicates;
  for (const auto& [page, count] : core_transfers) {
    duplicates.first += count.first - 1;
    duplicates.second += std::max<uint64_t>(count.second, 1) - 1;
  }
  return duplicates;
}

}  // namespace

void audit_the_ledger() {
  the_store().observer = [](const std::string& key, const auto& before, const auto& after) {
    if (key.starts_with("/gangway/guests/")) {
      check_guest(parse<GuestRecord>(before), parse<GuestRecord>(after));
      check_placement(parse<GuestRecord>(after));
    } else if (key.starts_with("/gangway/drains/")) {
      const auto drain = parse<proto::DrainRecord>(after);
      if (drain.state() == proto::DrainRecord::FINISHED) {
        finished_at.try_emplace(drain.gang().id(), now());
      }
      if (drain.result() == proto::DrainRecord::DRAINED) {
        switched_off.insert(drain.places().begin(), drain.places().end());
      }
    } else if (key.starts_with("/gangway/moves/")) {
      check_move(before, parse<MoveRecord>(after));
    } else if (key.starts_with("/gangway/leads/") && !before.empty()) {
      note("a rack's leader was replaced");
    } else if (key.starts_with("/gangway/challenges/")) {
      note("a rack's leader was challenged");
    } else if (key == "/gangway/offices/coordinator" && !before.empty()) {
      note("the coordinator was replaced");
    }
  };
}

std::string unfinished_business() {
  const auto guests = the_store().all<GuestRecord>("guests");
  for (const auto& [name, tenant] : tenants()) {
    if (!tenant.is_running()) return name + " is not running";
    const GuestRecord& record = guests.at(name);
    if (record.has_move()) return name + " has an open move";
    if (record.has_uncommitted()) return name + " has an uncommitted move";
    if (!record.has_image()) continue;
    if (record.image().hosts_size() != 2) return name + " has not two replicas of its image";
    for (const std::string& host : record.image().hosts()) {
      const Machine& machine = machine_named(host);
      if (machine.disk_fault != Machine::kSound) return name + " has a replica on a failed disk";
      if (machine.powered && saved_image(machine, record.image()) == tenant.image) continue;
      return fmt::format("the image of {} on {} is not whole", name, host);
    }
  }
  if (live_guest_processes() != tenants().size()) return "a stray instance of a guest is left";
  return garbage_in_vaults();
}

void audit_drained(const api::Drain& drain) {
  const auto is_drained = [&](const std::string& host) {
    return std::ranges::count(drain.places(), machine_named(host).rack) != 0;
  };
  for (const auto& [name, record] : the_store().all<GuestRecord>("guests")) {
    require(!is_drained(record.owner()), "promise 4: {} is still in a drained rack", name);
    require(!record.has_uncommitted() || !is_drained(record.uncommitted().move().source()),
            "promise 4: the move of {} from a drained rack is not committed", name);
    require(std::ranges::none_of(record.image().hosts(), is_drained) &&
                std::ranges::none_of(record.uncommitted().previous_image().hosts(), is_drained),
            "promise 4: a replica of the image of {} is in a drained rack", name);
  }
}

void audit_freshness(const api::Drain& answer, Time since) {
  if (answer.state() == proto::DrainRecord::FINISHED) return;
  const auto finished = finished_at.find(answer.id());
  require(finished == finished_at.end() || finished->second >= since,
          "a client is told that a drain is open, {} after it finished",
          format_duration(finished == finished_at.end() ? 0s : now() - finished->second));
  const auto committed =
      std::ranges::count_if(committed_at[answer.id()], [&](Time time) { return time < since; });
  require(answer.moves().committed() + answer.moves().unreadable() >= committed,
          "a client is told of {} commits, after {}", answer.moves().committed(), committed);
}

void audit_resends(const api::Drain& drain, Time began, bool undisturbed) {
  // A host that comes back after the count may only then hand over what nobody knew that it had.
  const Time counted_at = time_of_count(drain);
  const auto came_back_late = [&](const Machine& machine, Time kept_at) {
    return kept_at > counted_at && machine.out_until >= began &&
           std::ranges::count(drain.uncounted_racks(), machine.rack) != 0;
  };
  const auto [arrived, kept] = count_duplicates(drain.id(), came_back_late);
  // Racks cannot be told of a gang while its drain's record is unreadable, and drop its pages.
  undisturbed &= !was_unreadable_before("/gangway/drains/" + drain.id(), counted_at);
  require(!undisturbed || arrived == 0, "promise 5: {} pages crossed again, with no fault",
          arrived);
  require(drain.resent() <= arrived, "promise 5: {} resends reported, but only {} happened",
          drain.resent(), arrived);
  // A crossing is recorded on two hosts of its rack, and goes uncounted only if both have been out.
  // The report must then name that rack.
  std::map<std::string, int> hosts_out;
  for (const Machine& machine : world().machines) {
    if (machine.out_until >= began) ++hosts_out[machine.rack];
  }
  const bool is_exact = std::ranges::none_of(
      drain.uncounted_racks(), [&](const std::string& rack) { return hosts_out[rack] >= 2; });
  require(drain.resent() >= kept || !is_exact, "promise 5: {} resends reported, but {} happened",
          drain.resent(), kept);
  // What was kept too late for the count was in flight, and its source must say so if it can.
  const auto nobody_knew = [&](const Machine& machine, Time kept_at) {
    return came_back_late(machine, kept_at) && !senders_stayed(machine, drain.id(), began);
  };
  const uint64_t kept_or_late = count_duplicates(drain.id(), nobody_knew).second;
  require(drain.resent() + drain.pages().lost_in_flight() >= kept_or_late || !is_exact,
          "promise 5: {} resends and {} lost pages reported, but {} resends were kept",
          drain.resent(), drain.pages().lost_in_flight(), kept_or_late);
  // Whatever befalls the destination, and whether or not it says that it kept them, the sources
  // know what they sent.
  const bool sources_stayed = std::ranges::all_of(
      drain.places(), [&](const std::string& rack) { return hosts_out[rack] == 0; });
  require(drain.resent() + drain.pages().lost_in_flight() >= arrived || !sources_stayed,
          "promise 5: {} resends and {} lost pages reported, but {} resends happened",
          drain.resent(), drain.pages().lost_in_flight(), arrived);
  if (drain.resent() > 0) note("a page was resent, and counted");
}

}  // namespace gangway::sim
