// What a domain's XML may reach on this host. Another host wrote the XML, and libvirt would run any
// program and open any file that it names, as root. An access is a need, as in needs.h:
//
//   run PATH     read PATH     write PATH     use PARENT/ELEMENT[TYPE]
//
// The last is for each element or value that is not known to be harmless. The calls block, and are
// for the work of a Connection's call.
#pragma once

#include <pugixml.hpp>
#include <set>

#include "base/file.h"
#include "libvirt/connection/connection.h"
#include "libvirt/storage/reach.h"
#include "proto/ledger.pb.h"

namespace gangway::libvirt {

constexpr char kOnlyToRead[] = "read ";  // before an entry's path: see prepared.h
constexpr char kBrought[] = "brought ";  // likewise, for a disk of which the move has made a copy

// guests.allow: paths, and elements.
struct Allowed : std::vector<std::string> {
  using vector::vector;
  // NOLINTNEXTLINE(google-explicit-constructor)
  Allowed(std::vector<std::string> entries, std::optional<Author> by = {})
      : vector(std::move(entries)), author(std::move(by)) {}

  // Files on shared storage need no entry, if this host can reach them itself. Without an author,
  // the question is what would be allowed to one that can.
  std::optional<Author> author;
};

std::set<std::string> accesses_of(virConnectPtr connection, pugi::xml_node domain);
// Only those that read, write or run a path. They take a fraction of the time to find.
std::set<std::string> path_accesses_of(virConnectPtr connection, pugi::xml_node domain);

// Completes "the host ...", or is empty if it allows the access.
std::string why_forbidden(const std::string& access, const Allowed& allowed);

// The entry that a host must have for a need of a domain that runs here. Empty if it needs none.
std::string entry_for(const std::string& need);

// Whether other hosts may know what is at this path, since their domains could use it.
bool is_open_to_domains(const Path& path, const Allowed& allowed);

// For a domain's own host, with its accesses. Adds to `domain` what another host needs to allow
// them.
void show_reach_of(const std::set<std::string>& accesses, const std::string& host,
                   proto::LibvirtDomain& domain);

// The files of the distribution's firmware that the domain has as a disk or a kernel. Each needs an
// entry, since libvirt gives it to QEMU's user, and never takes a read-only disk back.
std::set<Path> system_media_of(virConnectPtr connection, pugi::xml_node domain);
std::string why_no_medium(const Path& real, const Allowed& allowed);  // as why_forbidden()

}  // namespace gangway::libvirt
