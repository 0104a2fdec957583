#include "disks/old_copies.h"

#include <absl/strings/str_split.h>
#include <fcntl.h>

#include <csignal>
#include <map>
#include <ranges>
#include <thread>

#include "base/absent.h"
#include "base/error.h"
#include "base/guarded_file.h"

namespace gangway::disks {
namespace {

constexpr std::string_view kOld = ".old";
constexpr size_t kMaxBytesOfName = 118;  // beside a UUID and the longest name of a host

std::string end_of_name(const Place& own, const std::string& uuid, const std::string& new_host) {
  return fmt::format("{}@{}@{}{}", uuid, new_host, shortened(own.name, kMaxBytesOfName), kOld);
}

// Returns ".gangway-MOVE-N-", and the rest.
std::pair<std::string, std::string> split_name(const std::string& name) {
  const std::vector<std::string> parts = absl::StrSplit(name, absl::MaxSplits('-', 3));
  const std::string rest = parts.size() == 4 ? parts.back() : "";
  return {name.substr(0, name.size() - rest.size()), rest};
}

OldCopy old_copy_named(const Place& old) {
  const std::vector<std::string> parts = absl::StrSplit(split_name(old.name).second, '@');
  return parts.size() >= 3 ? OldCopy{old, parts[0], parts[1]} : OldCopy{old, "", ""};
}

}  // namespace

Place place_of_old_copy(const Place& own, const Place& hidden, const std::string& uuid,
                        const std::string& new_host) {
  return own.beside(split_name(hidden.name).first + end_of_name(own, uuid, new_host));
}

// A file's ctime is no earlier than its last renaming.
std::vector<OldCopy> find_expired(const Directories& directories, Duration age) {
  std::vector<OldCopy> expired;
  for (const Place& old : directories.own_files(kOld)) {
    const auto status = old.status();
    if (!status || (age > 0s && (::time(nullptr) - status->st_ctim.tv_sec) * 1s < age)) continue;
    expired.push_back(old_copy_named(old));
  }
  return expired;
}

std::vector<OldCopy> old_copies_at(const Directories& directories, const Path& path) {
  std::multimap<time_t, OldCopy, std::greater<>> by_time;
  // Nova removes an instance's folder, so its driver puts the old copies beside that.
  for (const Path& near : {path, path.parent_path().parent_path() / path.filename()}) {
    const auto place = directories.contain(near) ? directories.find(near) : std::nullopt;
    if (!place) continue;
    for (const Path& each : list_or_absent(name_of_open(*place->directory))) {
      if (!each.filename().native().starts_with(kOwnPrefix)) continue;
      const OldCopy old = old_copy_named(place->beside(each.filename().native()));
      if (split_name(old.place.name).second != end_of_name(*place, old.uuid, old.new_host))
        continue;
      if (const auto status = old.place.status(); status && S_ISREG(status->st_mode))
        by_time.emplace(status->st_ctime, old);
    }
  }
  const auto copies = std::views::values(by_time);
  return {copies.begin(), copies.end()};
}

uint64_t bytes_in(const std::vector<OldCopy>& copies, const File& file) {
  struct stat own{};
  if (::fstat(file.descriptor(), &own) != 0) return 0;
  uint64_t bytes = 0;
  for (const OldCopy& old : copies) {
    const auto status = old.place.status();
    if (status && status->st_dev == own.st_dev && status->st_nlink == 1)
      bytes += status->st_blocks * S_BLKSIZE;
  }
  return bytes;
}

// The kernel gives this lease only to a file's sole user: see also Image::is_open_for_writing().
bool is_in_use(const OldCopy& old) {
  constexpr Duration kLongestLook = 1s, kAskAgain = 20ms;
  if (!old.place.status()) return false;
  const Image image(find_regular_file(old.place), old.place.path, O_RDONLY);
  const int descriptor = image.file().descriptor();
  ::fcntl(descriptor, F_SETSIG, SIGURG);
  for (const Time deadline = now() + kLongestLook; ::fcntl(descriptor, F_SETLEASE, F_WRLCK) != 0;
       std::this_thread::sleep_for(kAskAgain)) {
    if (errno != EAGAIN) throw system_error("finding out who uses " + old.place.path.string());
    if (now() > deadline) return true;
  }
  ::fcntl(descriptor, F_SETLEASE, F_UNLCK);
  return false;
}

std::shared_ptr<const Image> find_old_copy(const Directories& directories, const Path& path,
                                           const std::string& uuid, const std::string& sender) {
  for (const OldCopy& old : old_copies_at(directories, path)) {
    if (old.uuid != uuid || old.new_host != sender) continue;
    if (const File found = find_regular_file(old.place))
      return std::make_shared<const Image>(found, old.place.path, O_RDONLY);
  }
  return nullptr;
}

}  // namespace gangway::disks
