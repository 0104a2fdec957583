#include "libvirt/storage/mounts.h"

#include <sys/sysmacros.h>

#include <fstream>
#include <numeric>
#include <sstream>

#include "base/guarded_file.h"
#include "libvirt/storage/detached.h"

namespace gangway::libvirt {
namespace {

constexpr Duration kHangsAfter = 3s;

using Lookup = std::shared_future<std::optional<FileId>>;

// By device: a lookup that has taken too long. No other is begun there until it has ended.
struct Overdue {
  std::mutex mutex;
  std::map<dev_t, Lookup> lookups;
};

bool has_ended(const Lookup& lookup, Duration wait) {
  return lookup.wait_for(wait) == std::future_status::ready;
}

}  // namespace

Mounts::Mounts() {
  std::ifstream lines("/proc/self/mountinfo");
  for (std::string line; std::getline(lines, line);) {
    std::string skipped, point;
    unsigned major = 0, minor = 0;
    char colon = 0;
    std::istringstream(line) >> skipped >> skipped >> major >> colon >> minor >> skipped >> point;
    const auto is_type = [&](const char* type) { return line.find(type) != std::string::npos; };
    const auto types = {" - nfs", " - cifs", " - smb", " - ceph", " - fuse", " - 9p", " - lustre"};
    mounts_[point] = {makedev(major, minor), std::ranges::any_of(types, is_type)};
  }
}

Path Mounts::point_above(const Path& path) const {
  for (Path above = path; above.has_relative_path(); above = above.parent_path()) {
    if (mounts_.contains(above)) return above;
  }
  return {};
}

// The files of btrfs have other numbers than its mounts. Like those of the network, they have no
// major one.
std::optional<FileId> Mounts::file_id_beside(const Path& path, dev_t other) const try {
  return file_id_in_time(path, other);
} catch (const Error&) {
  const auto found = mounts_.find(point_above(resolve_guarded(path)));
  if (found == mounts_.end()) throw;
  const auto [device, is_on_network] = found->second;
  if (device == other || (major(device) == 0 && major(other) == 0 && !is_on_network)) throw;
  return std::nullopt;
}

std::optional<FileId> Mounts::file_id_in_time(const Path& path, dev_t other) const {
  const auto found = mounts_.find(point_above(path));
  if (found == mounts_.end() || !found->second.may_hang || found->second.device == other)
    return file_id(path);
  static Overdue& overdue = *new Overdue;  // threads may outlive the statics
  const dev_t device = found->second.device;
  std::unique_lock lock(overdue.mutex);
  if (const auto old = overdue.lookups.find(device); old != overdue.lookups.end()) {
    if (!has_ended(old->second, 0s)) return std::nullopt;
    overdue.lookups.erase(old);
  }
  lock.unlock();
  const Lookup lookup = run_detached([path] { return file_id(path); });
  if (has_ended(lookup, kHangsAfter)) return lookup.get();
  lock.lock();
  overdue.lookups[device] = lookup;
  return std::nullopt;
}

bool Mounts::may_hang(const Path& path) const {
  constexpr int kMostLinks = 8;
  Path at, rest = path;
  for (int links = 0; !rest.empty();) {
    const Path above = std::exchange(at, (at / *rest.begin()).lexically_normal());
    rest = std::accumulate(std::next(rest.begin()), rest.end(), Path(), std::divides());
    if (const auto mount = mounts_.find(at); mount != mounts_.end() && mount->second.may_hang)
      return true;
    std::error_code is_no_link;
    const Path target = std::filesystem::read_symlink(at, is_no_link);
    if (is_no_link) continue;
    if (++links > kMostLinks) return true;
    at = above;
    rest = rest.empty() ? target : target / rest;
  }
  return false;
}

}  // namespace gangway::libvirt
