#include "libvirt/checks/check_needs.h"

#include <map>
#include <sstream>

#include "base/file.h"
#include "disks/left_bases.h"
#include "libvirt/checks/local_files.h"
#include "libvirt/checks/local_room.h"
#include "libvirt/checks/needs.h"
#include "libvirt/checks/open_folders.h"
#include "libvirt/checks/own_bases.h"
#include "libvirt/checks/staged_files.h"
#include "libvirt/storage/identity.h"
#include "libvirt/storage/mounts.h"

namespace gangway::libvirt {
namespace {

// A directory of the root file system stands for itself, since it may be a link to a mount.
std::string storage_of(const Path& place, const Mounts& mounts) {
  const Path point = mounts.point_above(place);
  return point.empty() ? place : point;
}

// Any host can have these needs asked. So the answer about a path that no domain could use must not
// depend on what is there.
std::string why_unmet(virConnectPtr connection, Needs& host, const std::string& need,
                      const Allowed& allowed, const disks::Directories& directories) try {
  std::istringstream words(need);
  std::string kind, first, path;
  words >> kind;
  if (kind == "carried") return why_not_carried(connection, need, directories, allowed);
  if (kind == "room") return tell_room(CarriedFile(need), directories);
  if (kind == "enter") return why_cannot_enter(connection, need, directories);
  if (kind == "staged") return why_not_staged(need, directories);
  if (kind == "replace" && std::getline((words >> first).ignore(), path, '\0')) {
    const bool is_spare =
        is_idle_base(path, mark_of(first), directories) && !may_be_in_use(connection, path);
    return is_spare && disks::owner_of_base(path) == first ? "" : "may need that file";
  }
  if (kind == "optional" || kind == "duplicate" || kind == "whole") {
    // A move allows a true copy in those directories, so it must be compared.
    Allowed wider = allowed;
    for (const Path& each : directories.paths()) wider.push_back(kOnlyToRead + each.string());
    return Needs(connection, wider).why_unmet(need);
  }
  if (kind == "copy" || kind == "storage") {
    words >> first;
  } else if (kind != "file") {
    return host.why_unmet(need);
  }
  std::getline(words.ignore(), path, '\0');
  if (is_open_to_domains(path, allowed)) return host.why_unmet(need);
  if (kind != "storage") return why_forbidden("read " + path, allowed);
  if (storage_identity(path) == first) return "";  // no stranger can guess that of a local disk
  return is_local_storage(first)
             ? fmt::format("cannot reach its disk: it has no {0}, or {0} is not shared{1}", path,
                           kWhichDisksMove)
             : fmt::format("has no {} on the storage where its disk is", path);
} catch (const Error& error) {
  // One daemon that is down, or one sick file, must not keep out the domains that do not need it.
  if (error.kind() != Error::kUnknown) throw;
  return fmt::format("cannot tell whether it has what the domain needs: {}", error.what());
} catch (const std::filesystem::filesystem_error& error) {
  return fmt::format("cannot tell whether it has what the domain needs: {}", error.what());
}

}  // namespace

std::vector<std::string> check_needs(Connection& connection, const std::vector<std::string>& needs,
                                     const Allowed& allowed,
                                     const disks::Directories& directories) {
  const Mounts mounts;
  std::map<std::string, std::map<size_t, std::string>> by_storage{
      {"", {}}};  // libvirtd comes first
  for (size_t i = 0; i < needs.size(); ++i) {
    by_storage[storage_of(Needs::place_of(needs[i]), mounts)][i] = needs[i];
  }
  std::vector<std::string> unmet(needs.size());
  for (const auto& [storage, some] : by_storage) {
    const auto check_some = [answers = some, allowed, directories](virConnectPtr to) {
      Needs host(to, allowed);
      auto found = answers;
      for (auto& [index, text] : found) text = why_unmet(to, host, text, allowed, directories);
      if (virConnectIsAlive(to) != 1) throw last_error();
      return found;
    };
    try {
      const auto found =
          connection.call("checking what domains need", "needs" + storage, check_some);
      for (const auto& [index, reason] : found) unmet[index] = reason;
    } catch (const Error& error) {
      if (storage.empty() || error.kind() != Error::kUnknown) throw;
      connection.call("checking what domains need", "needs", [](virConnectPtr to) {
        take(virConnectGetHostname(to));  // or else libvirtd is at fault
      });
      for (const auto& [index, need] : some)
        unmet[index] = fmt::format("gets no answer from its storage at {}", storage);
    }
  }
  return unmet;
}

}  // namespace gangway::libvirt
