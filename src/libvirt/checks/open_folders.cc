#include "libvirt/checks/open_folders.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <grp.h>
#include <linux/limits.h>
#include <linux/posix_acl.h>
#include <linux/posix_acl_xattr.h>
#include <pwd.h>
#include <sys/xattr.h>

#include <sstream>

#include "base/absent.h"
#include "libvirt/storage/owners.h"

namespace gangway::libvirt {
namespace {

struct User {
  uid_t id = 0;
  std::set<gid_t> groups{};
};

struct Folder {
  Path path;
  uid_t user = 0;
  gid_t group = 0;
  mode_t mode = 0;
  std::vector<posix_acl_xattr_entry> acl{};
};

// A label is USER:GROUP, each as a name or a number. QEMU gets that user's other groups too.
// Returns nothing for a label that this host does not know.
std::optional<User> find_user(const std::string& label) {
  constexpr int kMostGroups = 1024;
  const std::pair<std::string, std::string> names = absl::StrSplit(label, ':');
  std::string strings(64 * kKiB, '\0');
  User user;
  gid_t own_group = 0;
  group by_name{}, *found_group = nullptr;
  ::getgrnam_r(names.second.c_str(), &by_name, strings.data(), strings.size(), &found_group);
  if (found_group != nullptr) {
    own_group = by_name.gr_gid;
  } else if (!absl::SimpleAtoi(names.second, &own_group)) {
    return std::nullopt;
  }
  passwd entry{}, *found = nullptr;
  ::getpwnam_r(names.first.c_str(), &entry, strings.data(), strings.size(), &found);
  if (found != nullptr) {
    user.id = entry.pw_uid;
  } else if (absl::SimpleAtoi(names.first, &user.id)) {
    ::getpwuid_r(user.id, &entry, strings.data(), strings.size(), &found);
  } else {
    return std::nullopt;
  }
  std::vector<gid_t> groups(kMostGroups);
  int count = found != nullptr ? kMostGroups : 0;
  if (found != nullptr) ::getgrouplist(entry.pw_name, entry.pw_gid, groups.data(), &count);
  user.groups.insert(groups.begin(), groups.begin() + std::min(count, kMostGroups));
  user.groups.insert(own_group);
  return user;
}

// Empty unless it says more than a mode could.
std::vector<posix_acl_xattr_entry> read_acl(const Path& folder, const char* attribute) {
  std::string bytes(XATTR_SIZE_MAX, '\0');
  const ssize_t size = ::getxattr(folder.c_str(), attribute, bytes.data(), bytes.size());
  if (size < 0 && errno != ENODATA && errno != EOPNOTSUPP) require_absent(errno, folder);
  std::vector<posix_acl_xattr_entry> acl;
  for (size_t at = sizeof(posix_acl_xattr_header); std::cmp_less(at, size); at += sizeof acl[0])
    std::memcpy(&acl.emplace_back(), &bytes[at], sizeof acl[0]);
  if (std::ranges::count(acl, ACL_MASK, &posix_acl_xattr_entry::e_tag) == 0) acl.clear();
  return acl;
}

// As the kernel decides it: see acl(5). With an ACL, the group's bits of the mode are its mask.
bool may_enter(const User& user, const Folder& folder) {
  if (user.id == 0) return true;
  if (user.id == folder.user) return (folder.mode & S_IXUSR) != 0;
  const bool is_unmasked = (folder.mode & S_IXGRP) != 0, is_open = (folder.mode & S_IXOTH) != 0;
  if (folder.acl.empty() || (folder.mode & S_IRWXG) == 0)
    return user.groups.contains(folder.group) ? is_unmasked : is_open;
  bool is_member = false;
  for (const auto& [tag, permissions, id] : folder.acl) {  // those of users come first
    const bool is_granted = (permissions & ACL_EXECUTE) != 0;
    if (tag == ACL_USER && id == user.id) return is_granted && is_unmasked;
    if (tag != ACL_GROUP && tag != ACL_GROUP_OBJ) continue;
    if (!user.groups.contains(tag == ACL_GROUP ? id : folder.group)) continue;
    if (is_granted) return is_unmasked;
    is_member = true;
  }
  return !is_member && is_open;
}

// Those on the way to a folder that exists, and to where its links lead.
std::vector<Folder> folders_down_to(const Path& folder) {
  std::vector<Folder> folders;
  for (const Path& way : std::set<Path>{folder, std::filesystem::weakly_canonical(folder)}) {
    Path at;
    for (const Path& part : way) {
      const auto status = stat_or_absent(at /= part);
      if (!status) break;
      folders.push_back({at, status->st_uid, status->st_gid, status->st_mode,
                         read_acl(at, "system.posix_acl_access")});
    }
  }
  return folders;
}

// The first that is closed to that user, or an empty path. It looks the user up only if one is not
// open to all, since libvirt takes long to name its own.
Path find_closed(virConnectPtr connection, const std::string& wanted, std::vector<Folder> folders) {
  std::erase_if(folders, [](auto& each) { return (each.mode & 0111) == 0111 && each.acl.empty(); });
  if (folders.empty()) return {};
  const std::optional<User> user = find_user(wanted == "qemu" ? user_of_qemu(connection) : wanted);
  for (const Folder& folder : folders) {
    if (user && !may_enter(*user, folder)) return folder.path;
  }
  return {};
}

std::string owners_of(const Path& folder) {
  std::vector<std::string> owners;
  for (Path at = folder; at.has_relative_path(); at = at.parent_path()) {
    const struct stat status = stat_or_absent(at).value_or((struct stat){});
    owners.push_back(
        fmt::format("{}:{}:{:o}", status.st_uid, status.st_gid, status.st_mode & 0777));
  }
  return fmt::format("{}", fmt::join(owners, ","));
}

}  // namespace

// A manager makes its folders itself.
void add_folder_needs(virConnectPtr connection, pugi::xml_node xml, proto::LibvirtDomain& domain) {
  if (domain.local_files().empty() || !domain.manager().empty()) return;
  std::string wanted =
      xml.select_node("seclabel[@model='dac'][@type='static']/label").node().child_value();
  if (wanted.empty()) wanted = "qemu";
  if (wanted.find(' ') != std::string::npos) return;
  std::set<Path> folders;
  for (const auto& file : domain.local_files()) folders.insert(Path(file.path()).parent_path());
  for (const Path& folder : folders) {
    if (find_closed(connection, wanted, folders_down_to(folder)).empty())
      domain.add_needs(fmt::format("enter {} {} {}", wanted, owners_of(folder), folder.string()));
  }
}

// Any host can have this asked. So it tells nothing of a folder that no file could come to.
std::string why_cannot_enter(virConnectPtr connection, const std::string& need,
                             const disks::Directories& directories) {
  std::istringstream words(need);
  std::string kind, wanted, owners, name;
  std::getline((words >> kind >> wanted >> owners).ignore(), name, '\0');
  Path nearest = name;
  std::vector<Folder> missing;  // as Directories::make() would make them
  try {
    for (std::istringstream list(owners); !directories.find(nearest / "any"); list.ignore()) {
      Folder& made = missing.emplace_back(Folder{std::exchange(nearest, nearest.parent_path())});
      (list >> std::dec >> made.user).ignore();
      (list >> made.group).ignore() >> std::oct >> made.mode;
      made.mode &= 0775;
    }
  } catch (const Error&) {
    return "";  // the need `carried` gives that reason
  }
  if (const Path closed = find_closed(connection, wanted, folders_down_to(nearest));
      !closed.empty()) {
    return fmt::format("does not let QEMU's user enter {:.200}, where its file would be",
                       closed.string());
  }
  for (Folder& made : missing) made.acl = read_acl(nearest, "system.posix_acl_default");
  const Path closed = find_closed(connection, wanted, std::move(missing));
  if (closed.empty()) return "";
  return fmt::format(
      "lacks {:.200}, and QEMU's user could not enter a copy of it, which gets no ACL; make that "
      "folder there",
      closed.string());
}

}  // namespace gangway::libvirt
