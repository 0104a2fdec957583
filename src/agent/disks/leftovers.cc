#include "agent/disks/leftovers.h"

#include <spdlog/spdlog.h>

#include "disks/hints.h"
#include "disks/old_copies.h"

namespace gangway::agent {
namespace {

Task<> remove_if_spare(DiskParts& parts, const disks::OldCopy& old) {
  if (old.new_host.empty())
    throw Error(Error::kConflict, "nothing shows where its domain has gone; remove it yourself");
  co_await parts.host.ledger.unfenced().check_old_copy(old.uuid, old.new_host);
  co_await parts.on_disk([&] { old.place.remove(); });
  spdlog::info("removed the old copy of a disk: {}", old.place.path.string());
}

Task<> keep_removing_old_disks(DiskParts& parts, Duration age) {
  std::map<Path, std::string> told;  // why those stay
  const auto remove_all = [&]() -> Task<> {
    const std::vector<disks::OldCopy> expired =
        co_await parts.on_disk([&] { return disks::find_expired(parts.directories, age); });
    const auto earlier = std::exchange(told, {});
    for (const disks::OldCopy& old : expired) {
      const auto error = co_await try_await(remove_if_spare(parts, old));
      if (!error) continue;
      const Path& path = old.place.path;
      told[path] = error->what();
      if (!earlier.contains(path) || earlier.at(path) != told[path])
        spdlog::warn("keeping the old copy of a disk, {}: {}", path.string(), error->what());
    }
  };
  for (;; co_await sleep(std::clamp<Duration>(age / 10, 2s, 1h))) {
    if (const auto error = co_await try_await(remove_all()))
      spdlog::warn("removing old copies of disks: {}", error->what());
  }
}

// Erases hints before a guest's thin disk finds no room. It polls only while there are any.
class RoomWatch {
 public:
  explicit RoomWatch(DiskParts& parts) : parts_(parts) {}

  void watch(const std::vector<disks::Place>& all_hints) {
    directories_.clear();
    for (const disks::Place& hint : all_hints) directories_.insert(hint.path.parent_path());
    if (!directories_.empty() && !std::exchange(is_polling_, true))
      spawn("keeping room for guests", poll());
  }

 private:
  Task<> poll() {
    constexpr Duration kLookEvery = 1s;
    for (; !directories_.empty(); co_await sleep(kLookEvery)) {
      for (const Path& directory : std::set<Path>(directories_)) {
        if (const auto error = co_await try_await(look_at(directory)))
          spdlog::debug("looking at the room beside staged copies: {}", error->what());
      }
    }
    is_polling_ = false;
  }

  Task<> look_at(Path directory) {
    const std::vector<Path> erased = co_await parts_.on_disk(
        [&] { return disks::free_nearly_full(parts_.directories, directory); });
    if (erased.empty()) co_return;
    for (const Path& hint : erased)
      spdlog::warn("the disk is nearly full; erased a staged copy: {}", hint.string());
    parts_.staged.clear();
    parts_.note_new_hints();
  }

  DiskParts& parts_;
  std::set<Path> directories_;
  bool is_polling_ = false;
};

std::set<std::string> announced_gangs(const rack::Member& member) {
  std::set<std::string> gangs;
  for (const proto::Gang& gang : member.view().gangs()) gangs.insert(gang.id());
  return gangs;
}

// A leader only says when to look, since a new one may not know of a staging yet. The ledger is
// asked after the files were listed, so a new gang's hint is never taken for an old one's. Returns
// whether a hint stays that the leader does not account for.
Task<bool> remove_ended_hints(DiskParts& parts, RoomWatch& room) {
  std::vector<disks::Place> hints =
      co_await parts.on_disk([&] { return parts.directories.own_files(disks::kHint); });
  room.watch(hints);
  const auto spare_those_of = [&](const auto& gangs) {
    return std::erase_if(hints, [&](const disks::Place& hint) {
      return std::ranges::any_of(gangs,
                                 [&](auto& gang) { return disks::is_hint_of(hint.path, gang); });
    });
  };
  spare_those_of(announced_gangs(parts.host.member));
  if (hints.empty()) co_return false;
  const proto::HostAssignments ledger = co_await parts.host.member.ledger().assignments();
  const bool is_any_kept = spare_those_of(ledger.open_gangs()) > 0;
  for (const disks::Place& hint : hints) co_await parts.on_disk([&] { hint.remove(); });
  parts.has_new_hints |= !hints.empty();  // so that the watch learns of it
  co_return is_any_kept;
}

Task<> keep_removing_hints(DiskParts& parts) {
  constexpr Duration kSoon = 1s, kSeldom = 1h;
  rack::Member& member = parts.host.member;
  RoomWatch room(parts);
  for (Duration wait = kSoon;;) {
    const auto seen = announced_gangs(member);
    parts.has_new_hints = false;
    bool is_in_doubt = true;
    if (const auto error = co_await try_await(remove_ended_hints(parts, room), is_in_doubt))
      spdlog::debug("removing unfinished copies of disks: {}", error->what());
    const bool has_changed = co_await member.changed().until(
        [&] { return parts.has_new_hints || announced_gangs(member) != seen; },
        now() + (is_in_doubt ? wait : kSeldom));
    wait = has_changed ? kSoon : std::min<Duration>(2 * wait, 1min);
  }
}

}  // namespace

void remove_leftovers(DiskParts& parts, Duration keep_old_disks) {
  spawn("removing old disks", keep_removing_old_disks(parts, keep_old_disks));
  spawn("removing hints", keep_removing_hints(parts));
}

}  // namespace gangway::agent
