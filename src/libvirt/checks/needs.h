// What a host must have to run a domain. A need is a line of text, which this file defines:
//
//   machine TYPE ARCH MACHINE            cpu TYPE ARCH MODEL +FEATURE... -FEATURE...
//   bridge NAME     interface NAME       network NAME     secret NAME     filter NAME
//   file PATH                            storage IDENTITY PATH
//   copy BYTES PATH    a file of that size, whose content a move compares
//   volume IDENTITY POOL/VOLUME          model ARCH MODEL    libvirt knows that model of a CPU
//   name UUID NAME     no other domain has that name, and this one has no other. The UUID is
//                      "unknown" if the host has no such domain
//   listed PATH        guests.allow lets it write there, since its host cannot show that it can
//   huge PAGE BYTES    a pool of that much memory, in huge pages of PAGE bytes
//   user ID            its QEMUs run as that user
//   pool PAGE BYTES    as `huge`, for its next boot. A PAGE of 0 is the host's default size
//   apart GROUP        no domain of that group is defined there
//   autostart --once   its libvirt knows of that
//   boot BYTES         free memory for the next boot, which autostart begins. The agent answers it
//   vacant UUID        no domain has that UUID, or the administrator lets it be replaced
//   active UUID        that domain has a QEMU there
//
// So is each access of access.h, and each need of foresight.h, next_boot.h, keys.h, ceph.h,
// pins.h, qemu_devices.h, same_servers.h, labelled_files.h, variables_links.h, local_files.h and
// open_folders.h. Storage is named by its directory, so a fleet's domains have few distinct needs.
// The calls block, and are for the work of a Connection's call.
#pragma once

#include <pugixml.hpp>

#include "libvirt/checks/ceph.h"
#include "libvirt/checks/neighbours.h"
#include "proto/ledger.pb.h"

namespace gangway::libvirt {

// Remembers libvirt's answers about the host, so it should not live long.
class Needs {
 public:
  explicit Needs(virConnectPtr connection, Allowed allowed = {})
      : connection_(connection), allowed_(std::move(allowed)) {}

  static std::set<std::string> named_in(
      pugi::xml_node domain);                       // those of the next that need no I/O
  std::set<std::string> of(pugi::xml_node domain);  // an active domain of this host
  // Adds what its persistent definition needs, as far as this host has that itself.
  void add_for_next_boot(pugi::xml_node definition, std::set<std::string>& needs);
  // Completes "the host ...", or is empty if it meets the need. Throws Error::kUnknown if libvirt
  // cannot tell.
  std::string why_unmet(const std::string& need);
  // The directory or the pool that why_unmet() would look into, if any. It does not block.
  static std::string place_of(const std::string& need);

 private:
  std::string cpu_of(pugi::xml_node domain, const std::string& type, const std::string& arch);
  std::string why_no_volume(const std::string& identity, const std::string& name);
  std::string why_no_machine(std::istream& words);
  std::string why_no_model(std::istream& words);
  std::string why_no_cpu(std::istream& words);
  std::string why_name_is_taken(const std::string& uuid, const std::string& name);
  std::string why_not_vacant(const std::string& uuid);
  bool has_named(const std::string& kind, const std::string& name);

  virConnectPtr connection_;
  const Allowed allowed_;
  pugi::xml_document capabilities_;
  Neighbours neighbours_{connection_};
  CephProbe ceph_;
};

}  // namespace gangway::libvirt
