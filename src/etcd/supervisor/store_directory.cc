#include "etcd/supervisor/store_directory.h"

#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <sys/stat.h>

#include <algorithm>

#include "base/bytes.h"
#include "base/error.h"
#include "base/names.h"
#include "base/units.h"
#include "etcd/supervisor/database.h"

namespace gangway::etcd {
namespace {

namespace fs = std::filesystem;

// etcd reserves a segment of its log, and the next.
constexpr uint64_t kRoomForLog = 128'000'000;
// etcd renames a new segment just after it has written to it.
constexpr Duration kMaxRenameDelay = 250ms;
constexpr std::string_view kBrokenSeal = "etcd is running\n";  // as long as a seal

bool has_records(const Path& etcd) {
  const Path database = etcd / "member" / "snap" / "db";
  if (fs::exists(etcd / "history") && fs::file_size(etcd / "history") > 0) return true;
  if (!fs::exists(database)) return false;
  // Every store that a ledger has used has this key.
  constexpr std::string_view kKey = "/gangway/history";
  const File file = File::open(database, O_RDONLY);
  std::vector<uint8_t> part(kMiB + kKey.size());
  for (uint64_t offset = 0; const size_t size = file.read_at(offset, part); offset += kMiB) {
    if (as_text({part.data(), size}).find(kKey) != std::string_view::npos) return true;
  }
  return false;
}

Duration since_epoch(const statx_timestamp& time) { return time.tv_sec * 1s + time.tv_nsec * 1ns; }

// A tool that restores a file sets its time of modification back, but cannot set its time of
// change.
bool was_put_back(const fs::directory_entry& file) {
  struct statx status{};
  return file.path().extension() == ".wal" &&
         statx(AT_FDCWD, file.path().c_str(), 0, STATX_MTIME | STATX_CTIME, &status) == 0 &&
         since_epoch(status.stx_ctime) > since_epoch(status.stx_mtime) + kMaxRenameDelay;
}

std::string content_of(const Path& file) { return fs::exists(file) ? read_file(file) : ""; }

std::string lines_of(const std::set<std::string>& names) {
  return fmt::format("{}\n", fmt::join(names, "\n"));
}

void make_private_directory(const Path& path) {
  fs::create_directory(path);
  fs::permissions(path, fs::perms::owner_all);
}

}  // namespace

LogEnd StoreDirectory::log_end() const {
  LogEnd end = read_log_end(etcd());
  end.has_no_vote |= is_noted_as_learner();
  end.has_records = !end.has_history() && has_records(etcd());
  if (end.is_restored()) end.latest_record = latest_record_of(etcd());
  // What was set aside may be all that is left of a store, so no new one may be founded over it.
  const Path previous = path_ / "previous";
  if (!end.has_history() && !end.has_records && fs::exists(previous) && has_records(previous)) {
    return {.has_no_vote = end.has_no_vote, .has_records = true};
  }
  return end;
}

// By way of renames, so that a crash cannot leave half a log. If an earlier replacement never
// caught up, the log that got further is kept.
void StoreDirectory::set_log_aside() {
  forget_current();
  const Path previous = path_ / "previous";
  const Path discarded = path_ / "discarded";
  fs::remove_all(discarded);
  if (fs::exists(etcd())) {
    const bool keeps_previous =
        fs::exists(previous) && (read_log_end(etcd()) <= read_log_end(previous) ||
                                 (has_no_vote() && has_records(previous)));
    if (!keeps_previous && fs::exists(previous)) fs::rename(previous, discarded);
    fs::rename(etcd(), keeps_previous ? discarded : previous);
  }
  make_private_directory(etcd());
  // etcd syncs the folder that holds its log, but not those above it.
  make_private_directory(etcd() / "member");
  sync_directory(etcd());
  sync_directory(path_);
  fs::remove_all(discarded);
}

// A member that runs from its log already has a database and a segment. One that rejoins needs new
// ones beside those.
bool StoreDirectory::has_room(Room room) const {
  std::error_code absent;
  const uint64_t database = fs::file_size(etcd() / "member" / "snap" / "db", absent);
  const uint64_t needed =
      room == Room::kToRun ? kRoomForLog / 2 : kRoomForLog + (absent ? 0 : database);
  return fs::space(path_, absent).available >= needed;
}

void StoreDirectory::check_room(Room room) const {
  if (has_room(room)) return;
  throw Error(Error::kNoRoom, "the disk of {} is too full for etcd; free some space",
              path_.string());
}

void StoreDirectory::note_caught_up() {
  forget_learner();
  // A supervisor that died between these two writes would leave a current disk without its stamp.
  if (!has_stamp()) {
    replace_unsynced_file(etcd() / "witness", "");
    replace_file(path_ / "current", stamp());
  }
  if (!fs::exists(path_ / "previous")) return;
  fs::remove_all(path_ / "discarded");
  fs::rename(path_ / "previous", path_ / "discarded");
  fs::remove_all(path_ / "discarded");
}

// The note is gone as soon as the member asks for its vote. Its log tells whether it got one.
bool StoreDirectory::has_no_vote() const {
  return is_noted_as_learner() || read_log_end(etcd()).has_no_vote;
}

// An empty etcd takes whichever seat has its address. If it starts so late that it has lost its
// turn, that is a voter's.
bool StoreDirectory::is_noted_as_learner() const {
  if (!fs::exists(etcd() / "learner")) return false;
  const std::string noted = read_file(etcd() / "learner");  // empty, from an earlier release
  const uint64_t taken = read_member_id(etcd());
  return noted.empty() || taken == 0 || noted == std::to_string(taken);
}

void StoreDirectory::note_learner(uint64_t id) {
  replace_file(etcd() / "learner", std::to_string(id));
}

void StoreDirectory::forget_learner() {
  if (fs::remove(etcd() / "learner")) sync_directory(etcd());
}

// The file holds the list twice, so that damage shows. Version 0.2 wrote it once.
std::set<std::string> StoreDirectory::voters() const {
  const std::string text = content_of(etcd() / "voters");
  const std::vector<std::string> lines = absl::StrSplit(text, '\n', absl::SkipEmpty());
  std::set<std::string> names(lines.begin(), lines.end());
  const std::string once = lines_of(names);
  if (!std::ranges::all_of(names, is_name) || (text != once + once && text != once)) names.clear();
  return names;
}

void StoreDirectory::note_voters(const std::set<std::string>& names) {
  const std::string twice = lines_of(names) + lines_of(names);
  if (content_of(etcd() / "voters") != twice) replace_file(etcd() / "voters", twice);
}

std::optional<uint32_t> StoreDirectory::restored_backup() const {
  if (!fs::exists(etcd() / "restored")) return std::nullopt;
  return std::strtoul(read_file(etcd() / "restored").c_str(), nullptr, 10);
}

void StoreDirectory::note_restored_backup(uint32_t latest_record) {
  replace_file(etcd() / "restored", std::to_string(latest_record));
}

void StoreDirectory::forget_restored_backup() {
  if (fs::remove(etcd() / "restored")) sync_directory(etcd());
}

// The file holds the record twice, so that damage shows.
proto::SeenHistory StoreDirectory::seen_history() const {
  const Path path = etcd() / "history";
  const std::string both = fs::exists(path) ? read_file(path) : "";
  const std::string first = both.substr(0, both.size() / 2);
  proto::SeenHistory seen;
  if (both != first + first || !seen.ParseFromString(first)) seen.Clear();
  return seen;
}

void StoreDirectory::save_seen_history(const proto::SeenHistory& seen) const {
  const std::string once = seen.SerializeAsString();
  replace_file(etcd() / "history", once + once);
}

StoreDirectory::Seal StoreDirectory::next_seal() const {
  return {File::open(etcd() / "seal", O_WRONLY | O_CREAT),
          File::open(expected_seal_.empty() ? "/dev/null" : expected_seal_, O_WRONLY | O_CREAT),
          fmt::format("{:016x}", random_id())};
}

// In place, so that neither write needs room on the disk.
void StoreDirectory::break_seal(const Seal& seal) {
  seal.expected.write_at(0, as_bytes(seal.text));
  seal.file.write_at(0, as_bytes(kBrokenSeal));
  seal.file.sync();
}

// A snapshot of the whole disk brings back even the times of its files.
bool StoreDirectory::was_rolled_back() const {
  const std::string seal = content_of(etcd() / "seal");
  return seal.empty() || seal == kBrokenSeal ||
         (!expected_seal_.empty() && seal != content_of(expected_seal_));
}

// A copy of the directory that is put back has another inode or another time of birth. A copy that
// is written over the present files gives the witness another time of change. A tool that writes
// only the files that differ leaves the witness alone, but is seen by was_put_back().
std::string StoreDirectory::stamp() const {
  struct statx log{};
  struct statx witness{};
  if (boot_id_.empty() ||
      statx(AT_FDCWD, (etcd() / "member" / "wal").c_str(), 0, STATX_BTIME, &log) != 0 ||
      statx(AT_FDCWD, (etcd() / "witness").c_str(), 0, STATX_CTIME, &witness) != 0) {
    return "";
  }
  return fmt::format("{} {} {} {}\n", boot_id_, log.stx_ino, since_epoch(log.stx_btime).count(),
                     since_epoch(witness.stx_ctime).count());
}

bool StoreDirectory::has_stamp() const {
  const Path path = path_ / "current";
  return fs::exists(path) && !stamp().empty() && read_file(path) == stamp();
}

bool StoreDirectory::is_current() const {
  return has_stamp() && !was_rolled_back() &&
         std::ranges::none_of(fs::directory_iterator(etcd() / "member" / "wal"), was_put_back);
}

void StoreDirectory::forget_current() { fs::remove(path_ / "current"); }

}  // namespace gangway::etcd
