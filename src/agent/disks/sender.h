#pragma once

#include "agent/disks/outgoing_copy.h"

namespace gangway::agent {

// The source's end of the copy of a domain's local files: see proto/disks.proto. It must live until
// the destination has defined the domain, which may use those files only so long. Loop only.
class FileSender {
 public:
  // `check_wanted` throws once the move has failed.
  FileSender(DiskParts& parts, proto::MoveOrder order, proto::GuestDefinition guest,
             std::function<void()> check_wanted);
  FileSender(const FileSender&) = delete;
  ~FileSender();

  // Returns once the destination has all files on its disk, and both ends have compared them.
  // The move is open, and has its file. Without local files, it does nothing.
  // A disk that a running guest writes is only opened, and `send_running_disks` sends it. The
  // read-only files are compared meanwhile, since that reads them whole and sends nothing.
  Task<> send(std::function<Task<>()> send_running_disks = nullptr);
  // Instead, for the order of a staging's pass. The files may change meanwhile, and become hints.
  Task<> stage();
  const std::vector<std::shared_ptr<OutgoingCopy>>& running_disks() const { return running_disks_; }
  rack::Pacer& pacer() { return *link_->pacer; }  // once a copy is open
  // Takes the names from a shut-off domain's disks, if they are unchanged. Only then may the
  // domain be handed over. The Settler gives them back if it is not.
  Task<> hide_disks();
  // Returns work for a disk's thread, which may outlive this object. It throws if a read-only file
  // has changed since it was copied or compared: `qemu-img commit` moves a disk's data into one.
  std::function<void()> check_of_read_files() const;
  void add_to(proto::MoveProgress& of_memory) const;
  void add_to(proto::PageCounts& of_memory) const;

 private:
  using Copies = std::vector<std::shared_ptr<OutgoingCopy>>;

  Task<> for_each_file(Task<> (FileSender::*step)(int));
  Task<> connect();
  Task<std::pair<std::shared_ptr<OutgoingCopy>, proto::FileOpened>> open_file(int index);
  Task<> stage_file(int index);
  Task<> send_file(int index);
  Task<proto::FileOpened> copy_whole(OutgoingCopy& copy);
  Task<> compare(const OutgoingCopy& copy);
  std::function<void()> check_of_link() const;

  DiskParts& parts_;
  const proto::MoveOrder order_;
  const proto::GuestDefinition guest_;
  const std::function<void()> check_wanted_;
  const std::shared_ptr<FileLink> link_ = std::make_shared<FileLink>(parts_, order_.guest());
  Copies shut_off_disks_, running_disks_;
  Copies read_files_, to_compare_;
};

}  // namespace gangway::agent
