#include "libvirt/storage/owners.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>
#include <unistd.h>

#include <condition_variable>
#include <fstream>
#include <iomanip>
#include <sstream>
#include <thread>

#include "libvirt/connection/xml.h"
#include "libvirt/storage/identity.h"

namespace gangway::libvirt {
namespace {

// libvirt takes a lock on this byte of each file before it changes any owner of a domain's files.
// If it cannot get one within 10 s, it changes none.
constexpr off_t kLockedByte = 1;
// A source that locks this one asks its destination to let go. Neither libvirt nor QEMU uses it.
constexpr off_t kAskingByte = 2;
constexpr Duration kAskedInterval = 50ms;
constexpr Duration kStorageTimeout = 2s;

constexpr char kOwnLabel[] = "seclabel[@model='dac']";

struct OwnedFile {
  pugi::xml_node element;  // a <source>, or an <nvram> that has its path as text
  Path path;
  struct stat status;
};

Path path_of(virConnectPtr connection, pugi::xml_node element) {
  if (element.attribute("volume")) return path_of_volume(connection, element);
  return element.attribute("file").as_string(element.child_value());
}

// A block device is left out, since each host has its own node for it. So is a file of root's:
// either QEMU runs as root, or libvirt does not set owners.
std::vector<OwnedFile> files_at_risk(virConnectPtr connection, pugi::xml_node domain) {
  std::vector<OwnedFile> files;
  if (domain.select_node("seclabel[@model='dac'][@relabel='no' or @type='none']")) return files;
  for (const pugi::xpath_node& found : domain.select_nodes(
           "(devices/disk[not(readonly or shareable)]/source|os/nvram/source|os/nvram[text()])"
           "[not(seclabel[@model='dac'][@relabel='no'])]")) {
    OwnedFile file{.element = found.node()};
    file.path = path_of(connection, file.element);
    if (!file.path.is_absolute() || ::stat(file.path.c_str(), &file.status) != 0) continue;
    if (!S_ISREG(file.status.st_mode) || file.status.st_uid == 0) continue;
    const bool is_nvram = !!file.element.select_node("ancestor-or-self::nvram");
    if (is_nvram && is_on_local_storage(file.path)) continue;
    files.push_back(std::move(file));
  }
  return files;
}

pugi::xml_node add_label(pugi::xml_node source, bool relabel) {
  source.remove_child(source.select_node(kOwnLabel).node());
  pugi::xml_node label = source.append_child("seclabel");
  label.append_attribute("model") = "dac";
  label.append_attribute("relabel") = relabel ? "yes" : "no";
  return label;
}

// Only this form of <nvram> can have a label.
pugi::xml_node as_source(pugi::xml_node nvram, const Path& path) {
  nvram.remove_children();
  nvram.append_attribute("type") = "file";
  pugi::xml_node source = nvram.append_child("source");
  source.append_attribute("file") = path.c_str();
  return source;
}

std::string user_of_qemu(virConnectPtr connection) {
  const pugi::xml_document host = parse_xml(take(virConnectGetCapabilities(connection)));
  return host.select_node("//host/secmodel[model='dac']/baselabel").node().child_value();
}

// A disk's label also holds for its backing files. One of those may be this host's own copy, which
// QEMU can read only once libvirt has handed it over. Returns the <source> of each such file.
std::vector<pugi::xml_node> unreadable_backing_files(virConnectPtr connection,
                                                     pugi::xml_node disk) {
  std::vector<pugi::xml_node> unreadable;
  struct stat top{};
  if (::stat(path_of(connection, disk.child("source")).c_str(), &top) != 0) return unreadable;
  if (!S_ISREG(top.st_mode) || top.st_uid == 0) return unreadable;
  for (const pugi::xpath_node& found :
       disk.select_nodes(".//backingStore/source[not(seclabel[@model='dac'])]")) {
    const pugi::xml_node source = found.node();
    const Path path = source.attribute("volume")
                          ? path_of_volume(connection, source)
                          : source.attribute("file").as_string(source.attribute("dev").value());
    struct stat status{};
    if (::stat(path.c_str(), &status) != 0) continue;
    // A device's node belongs to root in QEMU's own /dev.
    const bool is_readable = status.st_uid == top.st_uid || (status.st_mode & S_IROTH) != 0;
    if (!S_ISREG(status.st_mode) || !is_readable) unreadable.push_back(source);
  }
  return unreadable;
}

// Returns the open files, whose locks last until they are closed.
std::vector<File> lock_and_put_back(const std::string& list, off_t byte) {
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
    flock range{.l_type = F_RDLCK, .l_whence = SEEK_SET, .l_start = byte, .l_len = 1};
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
    files.push_back(std::move(file));
  }
  return files;
}

bool is_asked_for(const File& file) {
  flock range{.l_type = F_WRLCK, .l_whence = SEEK_SET, .l_start = kAskingByte, .l_len = 1};
  return ::fcntl(file.descriptor(), F_OFD_GETLK, &range) == 0 && range.l_type != F_UNLCK;
}

}  // namespace

void leave_owners_alone(virConnectPtr connection, pugi::xml_node domain) {
  for (const auto& [element, path, status] : files_at_risk(connection, domain)) {
    const bool is_source = element.name() == std::string_view("source");
    add_label(is_source ? element : as_source(element, path), false);
  }
  for (const pugi::xpath_node& disk :
       domain.select_nodes("devices/disk[source/seclabel[@model='dac'][@relabel='no']]")) {
    for (const pugi::xml_node source : unreadable_backing_files(connection, disk.node()))
      add_label(source, true).append_child("label").text() = user_of_qemu(connection).c_str();
  }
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

void OwnerLock::note(virConnectPtr connection, pugi::xml_node domain, const Path& list) {
  std::ostringstream text;
  for (const auto& [element, path, status] : files_at_risk(connection, domain)) {
    text << status.st_uid << ' ' << status.st_gid << ' ' << status.st_dev << ' ' << status.st_ino
         << ' ' << std::quoted(path.native()) << '\n';
  }
  replace_unsynced_file(list, text.str());
}

std::string OwnerLock::note_at_source(const std::string& uri, const std::string& uuid,
                                      const Path& directory) {
  return Connection::shared(uri).call("looking at its disks' owners", uuid,
                                      [uuid, list = directory / kOwnersAtSource](virConnectPtr to) {
                                        std::string xml = xml_of(get_domain(to, uuid));
                                        note(to, parse_xml(xml).child("domain"), list);
                                        return xml;
                                      });
}

bool OwnerLock::has_files() const {
  return std::filesystem::exists(list_) && std::filesystem::file_size(list_) > 0;
}

std::vector<Path> OwnerLock::paths() const {
  std::vector<Path> paths;
  std::ifstream lines(list_);
  for (std::string skipped, path;
       lines >> skipped >> skipped >> skipped >> skipped >> std::quoted(path);) {
    paths.emplace_back(path);
  }
  return paths;
}

void OwnerLock::lock(Duration how_long) { hold(kLockedByte, how_long, /*gives_way=*/false); }
void OwnerLock::lock_until_asked(Duration at_most) {
  hold(kLockedByte, at_most, /*gives_way=*/true);
}
void OwnerLock::let_libvirt_in() { hold(kAskingByte, 1min, /*gives_way=*/false); }

void OwnerLock::hold(off_t byte, Duration how_long, bool gives_way) {
  if (!has_files()) return;
  const std::lock_guard guard(mutex_);
  const std::shared_ptr<Locker> old = locker_;
  if (old) {
    const std::lock_guard lock(old->mutex);
    if (!old->has_locked) return;  // it still waits for the storage
  }
  locker_ = std::make_shared<Locker>();
  std::thread([locker = locker_, old, list = read_file(list_), byte, how_long, gives_way] {
    const std::vector<File> files = lock_and_put_back(list, byte);
    if (old) old->release();
    std::unique_lock lock(locker->mutex);
    locker->has_locked = true;
    locker->changed.notify_all();
    const Time end = now() + how_long;
    const auto is_unwanted = [&] { return !locker->is_wanted; };
    while (!locker->changed.wait_for(lock, gives_way ? kAskedInterval : how_long, is_unwanted)) {
      lock.unlock();
      if (!gives_way || now() >= end || std::ranges::any_of(files, is_asked_for)) return;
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
