#include "disks/old_copies.h"

#include <absl/strings/str_split.h>
#include <fcntl.h>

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
    const std::vector<std::string> parts = absl::StrSplit(split_name(old.name).second, '@');
    expired.push_back(parts.size() >= 3 ? OldCopy{old, parts[0], parts[1]} : OldCopy{old, "", ""});
  }
  return expired;
}

std::shared_ptr<const Image> find_old_copy(const Directories& directories, const Path& path,
                                           const std::string& uuid, const std::string& sender) {
  std::shared_ptr<const Image> latest;
  // Nova removes an instance's folder, so its driver puts the old copies beside that.
  for (const Path& near : {path, path.parent_path().parent_path() / path.filename()}) {
    const auto place = directories.contain(near) ? directories.find(near) : std::nullopt;
    if (!place) continue;
    for (const Path& each : std::filesystem::directory_iterator(name_of_open(*place->directory))) {
      const Place old = place->beside(each.filename().native());
      if (!old.name.starts_with(kOwnPrefix) ||
          split_name(old.name).second != end_of_name(*place, uuid, sender)) {
        continue;
      }
      const File found = find_regular_file(old);
      if (!found) continue;
      const auto image = std::make_shared<const Image>(found, old.path, O_RDONLY);
      if (!latest || image->status().st_ctime > latest->status().st_ctime) latest = image;
    }
  }
  return latest;
}

}  // namespace gangway::disks
