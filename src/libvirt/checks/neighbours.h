// Keeps a domain from another host away from the files of this host's own domains. The calls block,
// and are for the work of a Connection's call.
#pragma once

#include <map>

#include "libvirt/checks/access.h"
#include "libvirt/storage/identity.h"

namespace gangway::libvirt {

// The files that a domain names: "write PATH", "read PATH", or "base PATH" for a backing file.
// Also "tap NAME" and "port ADDRESS:NUMBER", unless libvirt chooses those.
std::set<std::string> uses_of(virConnectPtr connection, pugi::xml_node domain);

// These two do no I/O. They give the disks that only this domain may write, as its XML names them,
// and all that no other domain of its host may have.
std::set<std::string> written_disks_of(pugi::xml_node domain);
std::set<std::string> exclusive_names_of(pugi::xml_node domain);

// A word that tells a domain from a host's others, but does not give its UUID away.
std::string mark_of(const std::string& uuid);

// A disk, or a file of firmware variables, that another domain of this host has for itself.
struct OthersDisk {
  std::string domain;
  bool is_written = false;
  std::string mark;
};

// This host's domains, but for the one with that UUID. It lists them once for each device, so it
// should not live long.
class Neighbours {
 public:
  explicit Neighbours(virConnectPtr connection, std::string uuid = "")
      : connection_(connection), uuid_(std::move(uuid)) {}

  // Empty if none stands in the way of that use. The domain with that mark does not count.
  std::string why_taken(const std::string& use, const Allowed& allowed,
                        const std::string& mark = "");

 private:
  std::string why_name_is_taken(const std::string& use, const std::string& mark);

  virConnectPtr connection_;
  const std::string uuid_;
  std::map<dev_t, std::map<FileId, OthersDisk>> disks_;
  std::optional<std::multimap<std::string, OthersDisk>> names_;  // by use
};

// For the need `apart`, as Needs::why_unmet().
std::string why_not_apart(virConnectPtr connection, const std::string& group);

bool is_file_of_another(virConnectPtr connection, const std::string& uuid, const Path& path);

}  // namespace gangway::libvirt
