#include "guest/libvirt/definition/overlays.h"

#include <fcntl.h>
#include <sys/sysmacros.h>

#include <deque>
#include <functional>
#include <map>
#include <mutex>

#include "base/lists.h"
#include "guest/libvirt/as_owner.h"
#include "guest/libvirt/definition/qcow2.h"
#include "guest/libvirt/definition/storage.h"
#include "guest/libvirt/obstacles.h"
#include "page/digest.h"

namespace gangway::guest::libvirt {
namespace {

namespace fs = std::filesystem;

// A snapshot makes the overlay first, and then flushes the disk.
constexpr auto kFlushTime = std::chrono::seconds(5);
// A restart waits for the search, and a file system can be of any size. The disk's own directory
// is always read to its end.
constexpr size_t kMaxEntries = 20'000;
constexpr auto kMaxSearchTime = std::chrono::seconds(2);
constexpr int kMaxDepth = 32;  // of a backing chain

// It asks no file server, since the directory may be a mount that hangs. Nothing for a link.
std::optional<dev_t> file_system_of(const Path& directory) {
  constexpr int kFlags = AT_STATX_DONT_SYNC | AT_NO_AUTOMOUNT | AT_SYMLINK_NOFOLLOW;
  struct statx status{};
  if (::statx(AT_FDCWD, directory.c_str(), kFlags, STATX_TYPE, &status) != 0 ||
      !S_ISDIR(status.stx_mode)) {
    return std::nullopt;
  }
  return makedev(status.stx_dev_major, status.stx_dev_minor);
}

fs::directory_iterator entries_of(const Path& directory) {
  fs::directory_iterator entries;
  as_root_or_owner(directory, [&] {
    std::error_code error;
    entries = fs::directory_iterator(directory, error);
    return !error;
  });
  return entries;
}

// A word that stands for this file, with that content, on any host. Empty if there is no file.
std::string word_for(const Path& image, const std::function<std::string(timespec)>& content) {
  struct stat status{};
  bool exists = false;
  as_root_or_owner(image, [&] { return exists = ::stat(image.c_str(), &status) == 0; });
  if (!exists) return "";
  std::error_code unseen;
  const std::string name = fs::canonical(image, unseen).filename();
  return fmt::format("{:x}", page::hash_text(fmt::format("{} {} {}", name, status.st_ino,
                                                         content(status.st_mtim))));
}

// It holds until somebody writes to the file.
std::string word_while_unchanged(const Path& image) {
  return word_for(image, [](timespec at) { return fmt::format("{} {}", at.tv_sec, at.tv_nsec); });
}

// Whether the disk is in the image's backing chain. The images in between may be idle, or old.
bool lies_on(const Path& image, const FileId& disk) {
  const std::optional<FileId> top = file_id(image);
  Path below = backing_file_of(image);
  for (int depth = 0; top && !below.empty() && depth < kMaxDepth; ++depth) {
    const std::optional<FileId> id = file_id(below);
    if (id == disk) return true;
    // Anybody may have written that name, and to read some files of a host is to wait for ever.
    std::error_code error;
    if (!id || (id->first != disk.first && id->first != top->first) ||
        !fs::is_regular_file(below, error)) {
      break;
    }
    below = backing_file_of(below);
  }
  return false;
}

// Returns an image that has the disk in its backing chain, or an empty path. The nearest
// directories come first. An overlay that is older than its disk has been committed or given up.
Path find_overlay(const Path& disk, const proto::SavedDomain& saved) {
  std::error_code error;
  const auto written = fs::last_write_time(disk, error);
  const std::optional<FileId> id = file_id(disk);
  if (error || !id || !fs::is_regular_file(disk, error)) return {};
  const auto is_overlay = [&](const fs::directory_entry& entry) {
    if (!entry.is_regular_file(error)) return false;
    const auto changed = entry.last_write_time(error);
    if (changed < written - kFlushTime || !lies_on(entry.path(), *id)) return false;
    if (has(saved.idle_overlays(), word_while_unchanged(entry.path()))) return false;
    // Each write to a scratch file is followed by one to the disk.
    return changed > written + kFlushTime ||
           !has(saved.idle_overlays(), word_for_scratch_file(entry.path()));
  };

  // These two differ if the disk is a link.
  const std::set<Path> own{fs::canonical(disk.parent_path(), error),
                           fs::canonical(disk, error).parent_path()};
  std::set<Path> known = own;
  std::deque<Path> waiting(own.begin(), own.end());
  const auto deadline = std::chrono::steady_clock::now() + kMaxSearchTime;
  for (size_t entries = 0; !waiting.empty(); waiting.pop_front()) {
    const Path& directory = waiting.front();
    const bool is_own = own.contains(directory);
    const auto file_system = file_system_of(directory);
    const auto add = [&](const Path& next) {
      if (file_system_of(next) == file_system && known.insert(next).second) waiting.push_back(next);
    };
    if (!file_system) continue;
    add(directory.parent_path());
    for (auto each = entries_of(directory); each != fs::end(each); each.increment(error)) {
      if (!is_own && (++entries > kMaxEntries || std::chrono::steady_clock::now() > deadline))
        return {};
      const bool is_link = each->is_symlink(error);
      if (!is_link && each->is_directory(error)) add(each->path());
      if ((is_own || !is_link) && is_overlay(*each)) return each->path();
    }
  }
  return {};
}

// The files of the image's backing chain that are not older than it. Each has a word that holds
// until somebody writes to it, and that a true copy has too.
std::map<Path, std::string> newer_backing_files(const Path& image) {
  const auto written = [](const Path& file) -> std::optional<std::pair<time_t, int64_t>> {
    struct stat status{};
    as_root_or_owner(file, [&] { return ::stat(file.c_str(), &status) == 0; });
    // The files of /proc, some of which a reader waits for, have no size.
    if (!S_ISREG(status.st_mode) || status.st_size == 0) return std::nullopt;
    return std::pair(status.st_mtim.tv_sec, status.st_mtim.tv_nsec);
  };
  std::map<Path, std::string> newer;
  const auto top = written(image);
  Path file = image;
  for (int depth = 0; top && depth < kMaxDepth; ++depth) {
    file = backing_file_of(file);
    const auto at = file.empty() ? std::nullopt : written(file);
    if (!at) break;
    if (at < top) continue;
    const std::string text = fmt::format("{} {} {}", file.string(), at->first, at->second);
    newer[file] = fmt::format("{:x}", page::hash_text(text));
  }
  return newer;
}

std::set<Path> files_of(virConnectPtr connection, const pugi::xpath_node_set& sources) {
  std::set<Path> disks;
  for (const pugi::xpath_node& found : sources) {
    const pugi::xml_node source = found.node();
    const Path disk = source.attribute("volume") ? path_of_volume(connection, source)
                                                 : Path(source.attribute("file").value());
    std::error_code ignored;
    if (disk.is_absolute() && !fs::is_block_file(disk, ignored)) disks.insert(disk);
  }
  return disks;
}

// A raw disk's first bytes are the guest's, and no header.
std::set<Path> written_images(virConnectPtr connection, pugi::xml_node domain) {
  return files_of(connection,
                  domain.select_nodes("devices/disk[not(readonly)][driver/@type='qcow2']/source"));
}

}  // namespace

std::set<Path> written_disks(virConnectPtr connection, pugi::xml_node domain) {
  return files_of(connection, domain.select_nodes("devices/disk[not(readonly)]/source"));
}

std::vector<std::string> words_for_backing_files(const Path& image) {
  std::vector<std::string> words;
  for (const auto& [file, word] : newer_backing_files(image)) words.push_back(word);
  return words;
}

// A backup writes each cluster of its scratch file once. So the first tells the file from a later
// image that has its name and its inode.
std::string word_for_scratch_file(const Path& image) {
  // A stop of the guest writes the file's tables, and nothing to the disk.
  std::error_code error;
  const auto written = fs::last_write_time(backing_file_of(image), error);
  if (!error && fs::last_write_time(image, error) > written + kFlushTime)
    return word_while_unchanged(image);
  std::string data = first_data_of(image);
  if (data.empty()) return word_while_unchanged(image);
  return word_for(image, [&](timespec) { return data; });
}

void note_idle_overlays(virConnectPtr connection, pugi::xml_node live, pugi::xml_node next,
                        proto::SavedDomain& saved) {
  constexpr size_t kMaxDomains = 16384;
  constexpr int kMaxListed = 64;
  constexpr size_t kMaxOverlays = 32;
  struct Known {
    std::set<Path> written, backing;
    // By disk: the last overlays that were committed to it, as they were left.
    std::map<Path, std::deque<std::string>> words;
  };
  static std::mutex mutex;
  static auto& known = *new std::map<std::string, Known>;
  if (!live.attribute("id")) return;
  const auto add = [&](const std::string& word) {
    if (!word.empty() && saved.idle_overlays_size() < kMaxListed) saved.add_idle_overlays(word);
  };

  std::set<Path> images = written_images(connection, live);
  images.merge(written_images(connection, next));
  for (const Path& image : images) std::ranges::for_each(words_for_backing_files(image), add);

  pugi::xml_document status;
  status.load_file(fmt::format("{}/{}.xml", kStateDirectory, live.child_value("name")).c_str());
  for (const auto& scratch : status.select_nodes("domstatus/backups//disk/scratch/@file"))
    add(word_for_scratch_file(scratch.attribute().value()));

  std::unique_lock lock(mutex);
  const Known before = known[live.child_value("uuid")];
  lock.unlock();
  Known after{.written = written_disks(connection, live), .words = before.words};
  for (const Path& file : backing_files_of(connection, live)) after.backing.insert(file);
  // Only a commit leaves an overlay, and each is looked at once. Storage that the domain
  // has left may be switched off, and must not be touched.
  const auto was_backing = [&](const Path& disk) { return before.backing.contains(disk); };
  if (const auto disk = std::ranges::find_if(after.written, was_backing);
      disk != after.written.end()) {
    auto& words = after.words[*disk];
    while (words.size() >= kMaxOverlays) words.pop_front();
    for (const std::set<Path>* images : {&before.written, &before.backing}) {
      for (const Path& image : *images) {
        if (!after.written.contains(image) && !after.backing.contains(image))
          words.push_back(word_while_unchanged(image));
      }
    }
  }
  for (size_t age = 0; age < kMaxOverlays; ++age) {  // the list may be too short for the oldest
    for (const auto& [disk, words] : after.words) {
      if (age < words.size()) add(words.rbegin()[static_cast<ptrdiff_t>(age)]);
    }
  }
  lock.lock();
  if (known.size() > kMaxDomains) known.clear();
  known[live.child_value("uuid")] = std::move(after);
}

void refuse_covered_disks(const std::set<Path>& disks, const proto::SavedDomain& saved) {
  for (const Path& disk : disks) {
    const Path overlay = find_overlay(disk, saved);
    if (overlay.empty()) continue;
    throw Error(Error::kCorrupt,
                "its disk {:.150} has an overlay, {:.150}, that its last known definition lacks. "
                "Let its own host start it, or `touch` the disk if that overlay is of no use",
                disk.string(), overlay.string());
  }
}

// It allows no slack: a commit that is under way and one that has pivoted leave the same files.
void refuse_block_backing_volumes(virConnectPtr connection, pugi::xml_node domain) {
  for (const auto& found :
       domain.select_nodes("devices/disk[not(readonly)]//backingStore/source[@volume]")) {
    const Path base = path_of_volume(connection, found.node());
    std::error_code unseen;
    if (!fs::is_block_file(base, unseen)) continue;
    throw Error(
        Error::kCorrupt,
        "its backing volume {:.150} is a block device, so a commit into it would not show. Let "
        "its own host start it",
        base.string());
  }
}

void refuse_outdated_overlays(virConnectPtr connection, pugi::xml_node domain,
                              const proto::SavedDomain& saved) {
  for (const Path& image : written_images(connection, domain)) {
    for (const auto& [file, word] : newer_backing_files(image)) {
      if (has(saved.idle_overlays(), word)) continue;
      throw Error(Error::kCorrupt,
                  "its disk {:.150} is older than its backing file {:.150}, as after a commit. Let "
                  "its own host start it, or `touch` the disk if no commit has pivoted",
                  image.string(), file.string());
    }
  }
}

}  // namespace gangway::guest::libvirt
