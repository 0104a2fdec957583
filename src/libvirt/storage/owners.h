// Keeps the spare copy of a move from taking the disks away from the real one.
//
// libvirt gives a domain's files to QEMU's user. If it sees that QEMU end in any other way than
// through its migration calls, it gives them back to root. In a move two hosts have the same files,
// and NFS checks the owner at each write, so the other copy's writes would then fail.
//
// Each end marks its copy while that is spare: see migration/spare_mark.h. From the handover on the
// guest may run elsewhere, so the source also has migration/read_only_mounts.h, which needs no
// hook, and the lock below, which needs no mount.
#pragma once

#include <mutex>
#include <pugixml.hpp>

#include "base/file.h"
#include "libvirt/connection/connection.h"

namespace gangway::libvirt {

// ---- For the work of a Connection's call

// The files that libvirt would give to root if a QEMU with this XML ended.
std::vector<Path> paths_at_risk(virConnectPtr connection, pugi::xml_node domain);
// Those, and the others that it would give to root if it could not set all owners for a start.
std::vector<Path> paths_at_risk_in_start(virConnectPtr connection, pugi::xml_node domain);

std::string user_of_qemu(virConnectPtr connection);  // on this host, as +USER:+GROUP
// Whether the file of that <source> is known not to be that of the running domain's user.
bool belongs_to_another_user(virConnectPtr connection, pugi::xml_node live, pugi::xml_node source);

// The id of the user whom a running domain's files must stay with. Empty if libvirt has given none
// of them to its host's user for QEMU. `live` has its labels, and `domain` names its files.
std::string user_of_files(virConnectPtr connection, pugi::xml_node live, pugi::xml_node domain);
// Completes "the host ...". This libvirt would take the files from that user as it starts a QEMU.
std::string why_user_differs(virConnectPtr connection, const std::string& user);

// Removes the labels that earlier releases have put on backing files. They ask for no more than
// this libvirt does to a backing file that has no label.
void remove_own_backing_labels(virConnectPtr connection, pugi::xml_node domain);

// ---- For any thread

// The files that the source's libvirt would give to root, with their owners. They are listed in a
// file, so that a later daemon knows them.
class OwnerLock {
 public:
  explicit OwnerLock(Path list) : list_(std::move(list)) {}
  ~OwnerLock() { unlock(); }

  // Lists the files of the domain, but for those that its move copies. Returns its live XML.
  static std::string note_at_source(const std::string& uri, const std::string& uuid,
                                    const Path& directory, std::vector<Path> copied = {});
  bool has_files() const;
  std::vector<Path> paths() const;

  // Keeps the libvirt of every host from changing those owners, for that long or until unlock().
  // It puts back any that has changed. It waits only briefly for storage that does not answer.
  // The lock also keeps the guest from being started at its new host, and from moving on. So it
  // lapses while this host's libvirtd can change nothing: it is down, or a mount guards the file.
  void lock(Duration how_long);
  void unlock();

 private:
  struct Locker;

  const Path list_;
  std::mutex mutex_;  // for the next
  std::shared_ptr<Locker> locker_;
};

// The list in an instance's directory.
inline constexpr char kOwnersAtSource[] = "owners-at-source";

}  // namespace gangway::libvirt
