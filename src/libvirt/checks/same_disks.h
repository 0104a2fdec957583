// Makes sure that a domain has the same disks after a move as before it, by what the two QEMUs have
// open. A file that the guest writes must be the same file, or the copy that its move has brought.
// One that it only reads may be any copy with the same content. Calls block for a bounded time, and
// throw Error. One at a time.
#pragma once

#include "libvirt/checks/access.h"
#include "libvirt/storage/open_disks.h"

namespace gangway::libvirt {

class SourceDisks {
 public:
  SourceDisks(std::string uri, std::string uuid, guest::Process qemu)
      : uri_(std::move(uri)), uuid_(std::move(uuid)), qemu_(std::move(qemu)) {}

  // Why no destination could open the same files, or would harm the state of its TPM, if that is
  // certain. It may overlap the others.
  std::string obstacle() const;
  void add_to(proto::DomainOffer& offer);
  const std::vector<OpenDisk>& offered() const { return offered_; }
  // Throws Error::kNoRoom if a copy at the destination has other content.
  void check_copies(const proto::DomainAnswer& answer);
  // Since the offer. Call it once libvirt lets nobody change them. Returns them as they are open
  // now.
  std::vector<OpenDisk> check_unchanged() const;
  // The same, and also for what the destination's QEMU has read as it started, and never reads
  // again: the size of a SCSI disk, say, or the key of an image that has since been made anew.
  std::vector<OpenDisk> check_as_opened() const;

 private:
  std::vector<OpenDisk> unless_changed(std::vector<OpenDisk> disks) const;

  const std::string uri_;
  const std::string uuid_;
  const guest::Process qemu_;
  std::vector<OpenDisk> offered_;
  std::vector<uint64_t> offered_sizes_;
  std::vector<unsigned> offered_indexes_;
  std::vector<OpenDisk> copied_;  // those of which the destination has a copy
};

class DestinationDisks {
 public:
  // `qemu` has just been started from the offer's XML. Throws Error::kNoRoom if it has other disks
  // open than the offer lists, since another host may do better.
  DestinationDisks(std::string uri, std::string uuid, guest::Process qemu,
                   const proto::DomainOffer& offer, const Allowed& allowed);

  const std::vector<OpenDisk>& open() const { return open_; }
  void add_to(proto::DomainAnswer& answer) const;
  // QEMU opens its files again by their paths when it begins to write, so those must still be
  // right.
  void check_unchanged() const;

 private:
  std::vector<OpenDisk> find() const;

  const std::string uri_;
  const std::string uuid_;
  const guest::Process qemu_;
  std::string xml_;
  std::vector<OpenDisk> open_;
  std::vector<OpenDisk> copies_;
};

}  // namespace gangway::libvirt
