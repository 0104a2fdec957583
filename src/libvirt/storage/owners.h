// Keeps the spare copy of a move from taking the disks away from the real one.
//
// libvirt gives a domain's files to QEMU's user. If it sees that QEMU end in any other way than
// through its migration calls, it gives them back to root. In a move two hosts have the same files,
// and NFS checks the owner at each write, so the other copy's writes would then fail.
//
// The arriving copy gets labels with which libvirt leaves those files alone. The source's copy runs
// already, and cannot get them. So its libvirt is locked out while that copy is spare. The
// lock is for where the mounts of migration/read_only_mounts.h cannot be made.
#pragma once

#include <mutex>
#include <pugixml.hpp>

#include "base/file.h"
#include "libvirt/connection/connection.h"

namespace gangway::libvirt {

// ---- For the work of a Connection's call

// Adds the labels to the XML of an arriving domain.
void leave_owners_alone(virConnectPtr connection, pugi::xml_node domain);

// Removes the labels that leave_owners_alone() has put on backing files. They ask for no more than
// this libvirt does to a backing file that has no label.
void remove_own_backing_labels(virConnectPtr connection, pugi::xml_node domain);

// ---- For any thread

// The files that the source's libvirt would give to root, with their owners. They are listed in a
// file, so that a later daemon knows them.
class OwnerLock {
 public:
  explicit OwnerLock(Path list) : list_(std::move(list)) {}
  ~OwnerLock() { unlock(); }

  // These list the files of the source's XML. The first is for the work of a Connection's call.
  // The second returns the domain's live XML.
  static void note(virConnectPtr connection, pugi::xml_node domain, const Path& list);
  static std::string note_at_source(const std::string& uri, const std::string& uuid,
                                    const Path& directory);
  bool has_files() const;
  std::vector<Path> paths() const;

  // Keeps the libvirt of every host from changing those owners, for that long or until unlock().
  // It puts back any that has changed. It waits only briefly for storage that does not answer.
  void lock(Duration how_long);
  void lock_until_asked(Duration at_most);  // by another host's let_libvirt_in()
  // Ends this lock, and the other host's, until the next call. Whenever a domain ends, libvirt also
  // waits 10 s for the lock of each disk in turn, and most calls about other domains wait with it.
  void let_libvirt_in();
  void unlock();

 private:
  struct Locker;

  void hold(off_t byte, Duration how_long, bool gives_way);

  const Path list_;
  std::mutex mutex_;  // for the next
  std::shared_ptr<Locker> locker_;
};

// The lists in an instance's directory.
inline constexpr char kOwnersAtSource[] = "owners-at-source";
inline constexpr char kOwnersAtDestination[] = "owners-at-destination";

}  // namespace gangway::libvirt
