#include "libvirt/checks/left_state.h"

#include <fcntl.h>
#include <libvirt/virterror.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include "base/absent.h"
#include "base/guarded_file.h"
#include "libvirt/checks/neighbours.h"
#include "libvirt/checks/own_files.h"
#include "libvirt/storage/belongings.h"
#include "libvirt/storage/identity.h"
#include "libvirt/storage/tpm.h"
#include "libvirt/storage/variables_file.h"

namespace gangway::libvirt {
namespace {

namespace fs = std::filesystem;

constexpr char kAside[] = "/var/lib/libvirt/gangway/left";
constexpr char kAsideOnItsDisk[] = ".gangway-left";

std::set<Path> own_variables_of(pugi::xml_node domain) {
  std::set<Path> files;
  if (std::ranges::count(usual_variables_of(domain), variables_file_of(domain)) != 0)
    files.insert(variables_file_of(domain));
  for (const pugi::xpath_node& own : own_files_of(domain)) {
    const Path path = pugi::xpath_query(".").evaluate_string(own);
    if (path.parent_path() == kVariablesDirectory) files.insert(path);
  }
  return files;
}

std::set<Path> find_state(pugi::xml_node domain) {
  std::set<Path> found = own_variables_of(domain);
  for (const Path& usual : usual_variables_of(domain)) found.insert(usual);
  found.insert(Path(kTpms) / pugi::xpath_query("uuid").evaluate_string(domain));
  std::erase_if(found, [](const Path& path) { return !stat_if_visible(path); });
  return found;
}

// This host may be serving it to the host that runs the guest.
bool is_locked(const Path& path) {
  if (fs::is_directory(fs::symlink_status(path))) {
    return std::ranges::any_of(fs::directory_iterator(path),
                               [](const Path& entry) { return is_locked(entry); });
  }
  const File file(::open(path.c_str(), O_RDONLY | O_NONBLOCK | O_NOFOLLOW | O_CLOEXEC));
  if (!file) {
    if (errno != ENXIO) require_absent(errno, path);  // a socket has no lock
    return false;
  }
  struct flock lock{.l_type = F_WRLCK, .l_whence = SEEK_SET};
  if (::fcntl(file.descriptor(), F_OFD_GETLK, &lock) != 0)
    throw system_error("looking for a lock on " + path.string());
  return lock.l_type != F_UNLCK;
}

void move_aside(const Path& path) {
  const std::string name = fmt::format("{}-{}", unix_ms(), path.filename().string());
  fs::create_directories(kAside);
  fs::permissions(Path(kAside).parent_path(), fs::perms::owner_all);
  Path kept = Path(kAside) / name;
  if (::rename(path.c_str(), kept.c_str()) != 0) {
    if (errno != EXDEV) throw system_error("setting aside " + path.string());
    kept = path.parent_path() / kAsideOnItsDisk / name;
    ::mkdir(kept.parent_path().c_str(), 0700);
    const File aside = open_guarded(kept.parent_path(), O_RDONLY | O_DIRECTORY);
    if (::renameat(AT_FDCWD, path.c_str(), aside.descriptor(), name.c_str()) != 0)
      throw system_error("setting aside " + path.string());
  }
  sync_directory(kept.parent_path());
  sync_directory(path.parent_path());
  spdlog::info("{} was left by an earlier domain, and is now {}", path.string(), kept.string());
}

void set_aside(virConnectPtr connection, const std::string& uuid, const Path& path,
               const Allowed& allowed) {
  const Path real = fs::canonical(path);
  if (allowed.author && has_shown_reach(*allowed.author, real, /*writes=*/true)) return;
  if (!is_on_shared_storage(real) && is_on_own_disk(real)) {
    // checked_xml() refuses the use of another domain's file.
    if (!is_locked(real) && !is_file_of_another(connection, uuid, path)) move_aside(path);
    return;
  }
  const std::string reason = why_forbidden("write " + path.string(), allowed);
  if (!reason.empty()) throw Error(Error::kCorrupt, "this host {}", reason);
}

}  // namespace

// A disk of this host's own is marked too, since this host may serve it to others.
void show_reach_of_state(const std::string& host, pugi::xml_node domain) {
  for (const Path& path : find_state(domain)) {
    try {
      show_reach(resolve_guarded(path), host);
    } catch (const Error& error) {
      spdlog::debug("{}", error.what());  // its move is refused when the file is read
    }
  }
}

void set_left_state_aside(virConnectPtr connection, pugi::xml_node domain, const Allowed& allowed) {
  const std::set<Path> found = find_state(domain);
  if (found.empty()) return;
  const std::string uuid = pugi::xpath_query("uuid").evaluate_string(domain);
  const std::string name = pugi::xpath_query("name").evaluate_string(domain);
  if (const DomainHandle same = find_domain(connection, uuid)) {
    std::set<Path> unused = own_variables_of(domain);
    for (const Belonging& state : state_files_of(domain)) unused.insert(state.path);
    for (const Belonging& state : state_files_of(xml_without_waiting(same).child("domain")))
      unused.erase(state.path);
    for (const Path& path : unused) {
      if (found.contains(path)) set_aside(connection, uuid, path, allowed);
    }
    return;
  }
  if (DomainHandle(virDomainLookupByName(connection, name.c_str()))) return;
  if (virGetLastErrorCode() != VIR_ERR_NO_DOMAIN) throw last_error();
  for (const Path& path : found) set_aside(connection, uuid, path, allowed);
}

}  // namespace gangway::libvirt
