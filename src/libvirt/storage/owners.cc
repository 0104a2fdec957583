#include "libvirt/storage/owners.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <unistd.h>

#include <condition_variable>
#include <iomanip>
#include <sstream>
#include <thread>

#include "base/absent.h"
#include "libvirt/connection/status.h"
#include "libvirt/connection/xml.h"
#include "libvirt/storage/identity.h"

namespace gangway::libvirt {
namespace {

// libvirt takes a lock on this byte of each file before it changes any owner of a domain's files.
// If it cannot get one within 10 s, it changes none.
constexpr off_t kLockedByte = 1;
constexpr Duration kStorageTimeout = 2s;
constexpr Duration kPollInterval = 10ms;  // one that starts takes longer to reach its domains

struct OwnedFile {
  Path path;
  struct stat status;
};

Path path_of(virConnectPtr connection, pugi::xml_node element) {
  if (element.attribute("volume")) return path_of_volume(connection, element);
  return element.attribute("file").as_string(element.child_value());
}

// XPaths from <domain>. libvirt gives the first back when a QEMU ends. When it cannot set the owner
// of one file, it also gives the second to root. That leaves out those whose label may ask for
// root.
constexpr char kWritten[] =
    "(devices/disk[not(readonly or shareable)]/source|os/nvram/source|os/nvram[text()]|"
    "devices/disk[not(readonly or shareable)]/source/dataStore/source)"
    "[not(seclabel[@model='dac'][@relabel='no'])]";
constexpr char kAllImages[] =
    "self::*[not(seclabel[@model='dac'][@type='static'])]/"
    "devices/disk[not(.//seclabel[@model='dac'])]//source";

// A block device is left out, since each host has its own node for it. So is a file of root's:
// either QEMU runs as root, or libvirt does not set owners.
std::vector<OwnedFile> files_at_risk(virConnectPtr connection, pugi::xml_node domain,
                                     const char* which = kWritten) {
  std::vector<OwnedFile> files;
  if (domain.select_node("seclabel[@model='dac'][@relabel='no' or @type='none']")) return files;
  for (const pugi::xpath_node& found : domain.select_nodes(which)) {
    OwnedFile file{.path = path_of(connection, found.node())};
    const auto status = file.path.is_absolute() ? stat_if_visible(file.path) : std::nullopt;
    if (!status || !S_ISREG(status->st_mode) || status->st_uid == 0) continue;
    file.status = *status;
    const bool is_nvram = !!found.node().select_node("ancestor-or-self::nvram");
    if (is_nvram && is_on_local_storage(file.path)) continue;
    files.push_back(std::move(file));
  }
  return files;
}

// libvirt writes such a label as +USER:+GROUP.
std::string user_in(const std::string& label) {
  return label.starts_with('+') ? label.substr(1, label.find(':') - 1) : "";
}

void write_list(virConnectPtr connection, pugi::xml_node domain, const Path& list,
                const std::vector<Path>& copied) {
  std::ostringstream text;
  for (const auto& [path, status] : files_at_risk(connection, domain)) {
    if (std::ranges::count(copied, path) != 0) continue;
    text << status.st_uid << ' ' << status.st_gid << ' ' << status.st_dev << ' ' << status.st_ino
         << ' ' << std::quoted(path.native()) << '\n';
  }
  replace_unsynced_file(list, text.str());
}

// It cannot while it is down, or while it has the file mounted onto itself, read-only.
bool can_libvirtd_change(const std::string& path) {
  const std::optional<pid_t> libvirtd = find_libvirtd();
  if (!libvirtd) return !is_libvirtd_down();
  const std::string seen = fmt::format("/proc/{}/root{}", *libvirtd, path);
  struct statx file{};
  struct statvfs mount{};
  return ::statx(AT_FDCWD, seen.c_str(), AT_STATX_DONT_SYNC, 0, &file) != 0 ||
         (file.stx_attributes & STATX_ATTR_MOUNT_ROOT) == 0 ||
         ::statvfs(seen.c_str(), &mount) != 0 || (mount.f_flag & ST_RDONLY) == 0;
}

// Returns the open files, whose locks last until they are closed.
std::vector<File> lock_and_put_back(const std::string& list) {
  std::vector<File> files;
  std::istringstream lines(list);
  struct stat noted{};
  for (std::string path; lines >> noted.st_uid >> noted.st_gid >> noted.st_dev >> noted.st_ino >>
                         std::quoted(path);) {
    // Where the server squashes root, this may fail, and libvirt cannot change owners either.
    File file(::open(path.c_str(), O_RDONLY | O_CLOEXEC | O_NONBLOCK | O_NOCTTY));
    const auto is_noted_file = [&](struct stat& found) {
      return ::fstat(file.descriptor(), &found) == 0 && found.st_dev == noted.st_dev &&
             found.st_ino == noted.st_ino;
    };
    struct stat found{};
    if (!is_noted_file(found)) continue;
    flock range{.l_type = F_RDLCK, .l_whence = SEEK_SET, .l_start = kLockedByte, .l_len = 1};
    const Time deadline = now() + kStorageTimeout;
    while (::fcntl(file.descriptor(), F_OFD_SETLK, &range) != 0 && errno == EAGAIN &&
           now() < deadline) {
      std::this_thread::sleep_for(1ms);  // a libvirt is changing the owner just now
    }
    if (is_noted_file(found) && found.st_uid != noted.st_uid) {
      const bool mended = ::fchown(file.descriptor(), noted.st_uid, noted.st_gid) == 0;
      spdlog::error("the spare copy of a move has given {} to user {}; {}", path, found.st_uid,
                    mended ? "gave it back, but writes of the guest may have failed meanwhile"
                           : system_error("giving it back").what());
    }
    if (can_libvirtd_change(path)) files.push_back(std::move(file));
  }
  return files;
}

}  // namespace

std::vector<Path> paths_at_risk(virConnectPtr connection, pugi::xml_node domain) {
  std::vector<Path> paths;
  for (const OwnedFile& file : files_at_risk(connection, domain)) paths.push_back(file.path);
  return paths;
}

std::vector<Path> paths_at_risk_in_start(virConnectPtr connection, pugi::xml_node domain) {
  std::vector<Path> paths = paths_at_risk(connection, domain);
  for (const OwnedFile& file : files_at_risk(connection, domain, kAllImages)) {
    if (std::ranges::count(paths, file.path) == 0) paths.push_back(file.path);
  }
  return paths;
}

bool belongs_to_another_user(virConnectPtr connection, pugi::xml_node live, pugi::xml_node source) {
  const std::string user =
      user_in(live.select_node("seclabel[@model='dac']/label").node().child_value());
  struct stat status{};
  return !user.empty() && ::stat(path_of(connection, source).c_str(), &status) == 0 &&
         std::to_string(status.st_uid) != user;
}

std::string user_of_qemu(virConnectPtr connection) {
  const pugi::xml_document host = parse_xml(take(virConnectGetCapabilities(connection)));
  return host.select_node("//host/secmodel[model='dac']/baselabel").node().child_value();
}

std::string user_of_files(virConnectPtr connection, pugi::xml_node live, pugi::xml_node domain) {
  const std::string user = user_in(
      live.select_node("seclabel[@model='dac'][@type='dynamic']/label").node().child_value());
  const auto has = [&](const OwnedFile& file) {
    return std::to_string(file.status.st_uid) == user;
  };
  return std::ranges::any_of(files_at_risk(connection, domain), has) ? user : "";
}

std::string why_user_differs(virConnectPtr connection, const std::string& user) {
  if (user.empty()) return "";
  const std::string own = user_in(user_of_qemu(connection));
  if (own == user) return "";
  return fmt::format(
      "runs QEMU as user {}, but its disks belong to user {:.20} (give QEMU's user the same id on "
      "all hosts)",
      own, user);
}

void remove_own_backing_labels(virConnectPtr connection, pugi::xml_node domain) {
  for (const pugi::xpath_node& found : domain.select_nodes(
           "devices/disk//backingStore/source/seclabel[@model='dac'][@relabel='yes']"
           "[count(@*)=2 and count(.//*)=1 and count(.//text())=1 and not(label/@*)]")) {
    if (found.node().child_value("label") == user_of_qemu(connection))
      found.parent().remove_child(found.node());
  }
}

// A thread of its own has the files open, since storage that hangs would never let it go.
struct OwnerLock::Locker {
  void release() {
    const std::lock_guard lock(mutex);
    is_wanted = false;
    changed.notify_all();
  }

  std::mutex mutex;
  std::condition_variable changed;
  bool has_locked = false;
  bool is_wanted = true;
};

std::string OwnerLock::note_at_source(const std::string& uri, const std::string& uuid,
                                      const Path& directory, std::vector<Path> copied) {
  return Connection::shared(uri).call(
      "looking at its disks' owners", uuid,
      [uuid, copied, list = directory / kOwnersAtSource](virConnectPtr to) {
        std::string xml = xml_of(get_domain(to, uuid));
        write_list(to, parse_xml(xml).child("domain"), list, copied);
        return xml;
      });
}

bool OwnerLock::has_files() const {
  return std::filesystem::exists(list_) && std::filesystem::file_size(list_) > 0;
}

std::vector<Path> OwnerLock::paths() const {
  std::vector<Path> paths;
  std::istringstream lines(read_or_absent(list_).value_or(""));
  for (std::string skipped, path;
       lines >> skipped >> skipped >> skipped >> skipped >> std::quoted(path);) {
    paths.emplace_back(path);
  }
  return paths;
}

void OwnerLock::lock(Duration how_long) {
  if (!has_files()) return;
  const std::lock_guard guard(mutex_);
  const std::shared_ptr<Locker> old = locker_;
  if (old) {
    const std::lock_guard lock(old->mutex);
    if (!old->has_locked) return;  // it still waits for the storage
  }
  locker_ = std::make_shared<Locker>();
  std::thread([locker = locker_, old, list = read_file(list_), how_long] {
    const auto which_libvirtd = [] { return std::pair(find_libvirtd(), is_libvirtd_down()); };
    auto libvirtd = which_libvirtd();
    std::vector<File> files = lock_and_put_back(list);
    if (old) old->release();
    std::unique_lock lock(locker->mutex);
    locker->has_locked = true;
    locker->changed.notify_all();
    const Time began = now();
    while (now() - began < how_long) {
      if (locker->changed.wait_for(lock, kPollInterval, [&] { return !locker->is_wanted; })) break;
      lock.unlock();
      if (const auto found = which_libvirtd(); std::exchange(libvirtd, found) != found)
        files = lock_and_put_back(list);
      lock.lock();
    }
  }).detach();
  std::unique_lock lock(locker_->mutex);
  locker_->changed.wait_for(lock, kStorageTimeout, [&] { return locker_->has_locked; });
}

void OwnerLock::unlock() {
  const std::lock_guard guard(mutex_);
  if (locker_) std::exchange(locker_, nullptr)->release();
}

}  // namespace gangway::libvirt
