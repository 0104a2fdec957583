// Keeps a guest on its own images, if others replace or delete them while it is paused.
//
// QEMU closes each image that it writes to, and opens it again by its path: when it has
// saved the devices, and when the guest runs again at either end. So the source gives each image
// a second name, a hard link beside it, for as long as an attempt lasts. Either end puts the image
// back at its path before QEMU opens it. The other file gets that path again afterwards, so all is
// as if there had been no move. A local disk that its move has hidden (disks/custody.h) gets its
// name back likewise.
//
// The images are listed in the instance's notes, so that a later daemon knows them. An image
// counts only until a snapshot or a block job gives its disk another. Any thread may call. No call
// waits long for storage that hangs, and only the first three throw.
#pragma once

#include <mutex>

#include "libvirt/storage/open_disks.h"
#include "proto/ledger.pb.h"

namespace gangway::libvirt {

class ImageLinks {
 public:
  ImageLinks(const Path& notes, const proto::LibvirtDomain& domain, guest::Process qemu);

  // One of these comes first. The source makes the links, and the destination only uses them. Their
  // names have `tag`, which is another for each move, so a host that tidies up late removes no link
  // of a later move. keep() returns the inodes of the images that have got one, or an empty file
  // in its place.
  std::vector<uint64_t> keep(const std::vector<OpenDisk>& disks, uint64_t tag) const {
    return list(disks, tag, true);
  }
  void note(const std::vector<OpenDisk>& disks, uint64_t tag) const { list(disks, tag, false); }
  // For the destination. A new link that it sees proves that it has the source's own image. Throws
  // Error::kNoRoom if it misses one.
  void check_seen(const std::set<uint64_t>& linked) const;

  // Call it before QEMU may open them. If it returns false, a path leads to another file, and the
  // guest must not run. That happens on storage that has no hard links.
  // Under libvirt 11, QEMU keeps its images open.
  bool put_back() const;
  // Call it once QEMU has opened them, or never will. Returns false if it has got another file all
  // the same. The link of an image that has lost its path stays, and is logged.
  // The source removes any other link. So does the end where the guest goes on, lest the source be
  // lost.
  bool settle(bool is_guest_here = false) const;

 private:
  struct State;

  std::vector<uint64_t> list(const std::vector<OpenDisk>& disks, uint64_t tag,
                             bool makes_links) const;
  std::optional<bool> run(std::function<bool(State&)> work) const;

  const std::shared_ptr<State> state_;
};

// For a domain that belongs here, and is in no move. A source that lost power may have left links,
// which would keep the data of a disk that is deleted. It waits only briefly, and does not throw.
void remove_left_links(const std::string& uri, const proto::LibvirtDomain& domain);

}  // namespace gangway::libvirt
