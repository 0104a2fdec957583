#include "disks/custody.h"

#include <absl/strings/str_split.h>
#include <fcntl.h>

#include "base/absent.h"
#include "base/error.h"
#include "base/guarded_file.h"
#include "disks/old_copies.h"

namespace gangway::disks {
namespace {

namespace fs = std::filesystem;

constexpr char kMoving[] = ".moving", kKept[] = ".kept";
constexpr char kPartial[] = ".partial", kWhole[] = ".whole";

ino_t inode_at(const Place& place) {
  const auto status = place.status();
  return status && S_ISREG(status->st_mode) ? status->st_ino : 0;
}

bool are_same(const Place& one, const Place& other) {
  return inode_at(one) != 0 && inode_at(one) == inode_at(other);
}

// All names that a file has in one directory.
std::vector<Place> names_beside(const Place& place, ino_t inode) {
  std::vector<Place> names;
  for (const Path& each : list_or_absent(name_of_open(*place.directory))) {
    Place name = place.beside(each.filename().native());
    if (inode != 0 && inode_at(name) == inode) names.push_back(std::move(name));
  }
  return names;
}

bool is_own(const Place& place) { return place.name.starts_with(kOwnPrefix); }

void remove_if_there(const Place& place) {
  if (place.status()) place.remove();
}

// As Place::rename_to(), for a pause: it waits for no disk.
bool rename_unsynced(const Place& from, const Place& to) {
  const int directory = from.directory->descriptor();
  if (::renameat2(directory, from.name.c_str(), directory, to.name.c_str(), RENAME_NOREPLACE) == 0)
    return true;
  if (errno == EEXIST) return false;
  throw system_error(fmt::format("renaming {} to {}", from.path.string(), to.name));
}

Error in_the_way(const Place& place) {
  return {Error::kConflict, "{} is in the way", place.path.string()};
}

}  // namespace

std::string hidden_name(uint64_t move, const proto::LibvirtDomain& domain, int file) {
  const auto& files = domain.local_files();
  const auto number = std::count_if(files.begin(), files.begin() + file,
                                    [](const auto& each) { return each.is_written(); });
  return fmt::format("{}-{:016x}-{}-{}{}", kOwnPrefix, move, number,
                     shortened(Path(files[file].path()).filename()), kMoving);
}

std::optional<Place> find_hidden_copy(const Directories& directories, uint64_t move,
                                      const proto::LibvirtDomain& domain, int file) {
  if (!domain.local_files(file).is_written()) return std::nullopt;
  const Path path = domain.local_files(file).path();
  const std::string hidden = hidden_name(move, domain, file);
  if (!exists(directories.on_host(path).replace_filename(hidden))) return std::nullopt;
  return directories.find(path).value().beside(hidden);
}

struct Custody::Names {
  Place ending(const char* text) const {
    return own.beside(Path(moving.name).replace_extension(text).native());
  }
  bool is_lent() const { return are_same(own, ending(kPartial)) || are_same(own, ending(kWhole)); }
  void take_own() const {
    if (!moving.status() || rename_unsynced(moving, own)) return;
    if (are_same(moving, own)) return moving.remove();
    throw Error(Error::kConflict,
                "another file has been put at {:.200}; move that away, and its disk {} gets that "
                "name back",
                own.path.string(), moving.name);
  }

  Place own;
  Place moving;
};

Custody::Custody(Directories directories, uint64_t move, const proto::LibvirtDomain& domain)
    : directories_(std::move(directories)), uuid_(domain.uuid()) {
  for (int i = 0; i < domain.local_files_size(); ++i) {
    if (domain.local_files(i).is_written())
      disks_.emplace(domain.local_files(i).path(), hidden_name(move, domain, i));
  }
}

Custody::Names Custody::names_at(const Place& place) const {
  return {place, place.beside(disks_.at(place.path))};
}

// A disk that the move has given no name may be outside this host's directories.
std::vector<Custody::Names> Custody::names_in_use() const {
  std::vector<Names> all;
  for (const auto& [path, hidden] : disks_) {
    const auto is_there = [here = directories_.on_host(path).replace_filename(hidden)](auto end) {
      return exists(Path(here).replace_extension(end));
    };
    if (is_there(kMoving) || is_there(kPartial) || is_there(kWhole) || is_there(kKept))
      all.push_back(names_at(directories_.find(path).value()));
  }
  return all;
}

void Custody::hide(const Place& place, const File& file) const {
  const Place moving = names_at(place).moving;
  struct stat status{};
  if (::fstat(file.descriptor(), &status) == 0 && inode_at(place) == status.st_ino) {
    if (!rename_unsynced(place, moving)) throw in_the_way(moving);
    if (inode_at(moving) == status.st_ino) return;
    moving.rename_to(place);
  }
  throw Error(Error::kConflict, "{:.200} was replaced or deleted during its move",
              place.path.string());
}

void Custody::sync() const {
  std::set<Path> directories;
  for (const auto& disk : disks_)
    directories.insert(directories_.on_host(disk.first).parent_path());
  for (const Path& directory : directories) {
    if (exists(directory)) sync_directory(directory);
  }
}

void Custody::keep() const {
  for (const Names& names : names_in_use()) {
    const int directory = names.own.directory->descriptor();
    const Place kept = names.ending(kKept);
    if (::linkat(directory, names.moving.name.c_str(), directory, kept.name.c_str(), 0) != 0 &&
        errno != EEXIST) {
      throw system_error("making " + kept.path.string());
    }
  }
  sync();
}

void Custody::mark_torn(const Place& place, const File& copy) const {
  const Place mark = names_at(place).ending(kPartial);
  if (!mark.link_from(copy)) throw in_the_way(mark);
}

void Custody::mark_whole(size_t copies) const {
  const std::vector<Names> all = names_in_use();
  if (all.size() != copies) throw Error(Error::kConflict, "the copy of a disk has been deleted");
  for (const Names& names : all) {
    if (!are_same(names.moving, names.ending(kPartial)))
      throw Error(Error::kConflict, "{} was replaced or deleted", names.moving.path.string());
    if (names.own.status()) throw in_the_way(names.own);
    if (!rename_unsynced(names.ending(kPartial), names.ending(kWhole)))
      throw in_the_way(names.ending(kWhole));
  }
  sync();
}

void Custody::lend_names() const {
  for (const Names& names : names_in_use()) {
    names.take_own();
    if (!names.is_lent())
      throw Error(Error::kConflict, "{:.200} was replaced or deleted", names.own.path.string());
  }
}

void Custody::take_names_back() const {
  for (const Names& names : names_in_use()) {
    if (names.is_lent() && !names.own.rename_to(names.moving)) throw in_the_way(names.moving);
  }
}

bool Custody::is_torn() const {
  return std::ranges::any_of(names_in_use(), [](const Names& names) {
    return names.ending(kPartial).status().has_value();
  });
}

std::vector<Path> Custody::whole_copies() const {
  std::vector<Path> paths;
  for (const Names& names : names_in_use()) {
    if (names.ending(kWhole).status()) paths.push_back(names.own.path);
  }
  return paths;
}

std::string Custody::why_missing(const std::function<bool(const Path&)>& counts) const {
  if (is_torn()) return "the copy of its local disks was never completed";
  for (const auto& [path, hidden] : disks_) {
    const Path here = directories_.on_host(path);
    if (exists(here) || exists(here.parent_path() / hidden) || (counts && !counts(path))) continue;
    return fmt::format(
        "{:.200} is missing, also under the name {}; mount its file system, or put it back",
        path.string(), hidden);
  }
  return "";
}

// It syncs in any case, since a daemon may have died as it renamed a disk.
std::vector<Path> Custody::claim() const {
  if (is_torn()) throw Error(Error::kConflict, "{}", why_missing());
  const std::vector<Names> all = names_in_use();
  for (const Names& names : all) names.take_own();
  sync();
  std::vector<Path> set_aside;
  for (const Names& names : all) {
    const Place mark = names.ending(kWhole), kept = names.ending(kKept);
    // The guest may have gone on with another file, so this one must never get the name back.
    if (const auto status = mark.status(); status && status->st_nlink == 1) {
      if (!mark.rename_to(kept)) throw in_the_way(kept);
      set_aside.push_back(kept.path);
    }
    remove_if_there(mark);
    if (are_same(names.own, kept)) kept.remove();
  }
  return set_aside;
}

// The marks go last, or a torn copy would pass for a whole one after a crash.
std::vector<Path> Custody::give_up(Fate fate, const std::string& winner) const {
  take_names_back();
  if (is_torn()) fate = Fate::kRemoved;
  const std::vector<Names> all = names_in_use();
  std::vector<Path> set_aside;
  for (const Names& names : all) {
    const Place& copy = names.moving;
    if (!copy.status()) continue;
    // A source that has lost power is left with a link: see libvirt/migration/image_links.h.
    for (const Place& link : names_beside(copy, copy.status()->st_nlink > 1 ? inode_at(copy) : 0)) {
      if (is_own(link) && !link.path.has_extension()) link.remove();
    }
    const bool is_kept = are_same(copy, names.ending(kKept));
    const Place aside = fate == Fate::kOld && !is_kept
                            ? place_of_old_copy(names.own, copy, uuid_, winner)
                            : names.ending(kKept);
    if (fate == Fate::kRemoved || is_kept) {
      copy.remove();
    } else if (!copy.rename_to(aside)) {
      throw in_the_way(aside);
    }
    if (fate != Fate::kRemoved) set_aside.push_back(aside.path);
  }
  for (const Names& names : all) {
    remove_if_there(names.ending(kPartial));
    remove_if_there(names.ending(kWhole));
  }
  return set_aside;
}

std::optional<Path> find_hidden(const Path& path, ino_t inode) {
  std::error_code gone;
  for (const Path& each : fs::directory_iterator(path.parent_path(), gone)) {
    struct stat status{};
    if (each.filename().native().starts_with(kOwnPrefix) && each.extension() == kMoving &&
        ::lstat(each.c_str(), &status) == 0 && status.st_ino == inode) {
      return each;
    }
  }
  return std::nullopt;
}

// A move may rename it between any two looks, so the last is at its own name again.
File find_even_if_hidden(const Path& path) {
  const auto find = [](const Path& name) {
    File found(::open(name.c_str(), O_PATH | O_CLOEXEC), name);
    if (!found) require_absent(errno, name);
    return found;
  };
  if (File found = find(path)) return found;
  const std::string end = shortened(path.filename()) + kMoving;
  for (const Path& each : list_or_absent(path.parent_path())) {
    const std::vector<std::string> parts =
        absl::StrSplit(each.filename().native(), absl::MaxSplits('-', 3));
    if (parts.size() != 4 || parts[0] != kOwnPrefix || parts[3] != end) continue;
    if (File found = find(each)) return found;
  }
  return find(path);
}

size_t count_own_names(const Place& place) {
  return std::ranges::count_if(names_beside(place, inode_at(place)), is_own);
}

std::vector<Torn> find_torn(const Directories& directories) {
  std::vector<Torn> found;
  for (Place& mark : directories.own_files(kPartial))
    found.push_back({std::strtoull(&mark.name[kOwnPrefix.size() + 1], nullptr, 16), mark});
  return found;
}

void remove_torn(const Place& mark) {
  for (const Place& name : names_beside(mark, inode_at(mark))) {
    if (name.name != mark.name) name.remove();
  }
  mark.remove();
}

}  // namespace gangway::disks
