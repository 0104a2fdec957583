#pragma once

#include <future>
#include <mutex>

#include "libvirt/migration/phases.h"
#include "libvirt/migration/save_fifo.h"

namespace gangway::libvirt {

// Saves the devices of a stopped guest, and holds its QEMU still while its memory is sent.
//
// It uses QEMU's `xen-save-devices-state`, which needs no Xen and leaves out all RAM.
// journal/no-stream.md lists the command's traps.
//
// A paused QEMU still serves its channels, and so changes both memory and devices. But it has its
// main lock for the whole of that command. So it saves into a full FIFO, which is read only when
// the memory has been sent. The memory and the device state are then of one moment.
//
// That save changes nothing, so anybody may end it by reading the FIFO. QEMU gives up its disks, as
// at the end of a migration, only on a later command.
//
// hold(), finish() and give_up_disks() are called once each, in that order. Any thread may call
// interrupt(), also during those. The calls block for a bounded time, and throw Error.
class DeviceSave {
 public:
  struct Disk {
    std::string node;
    std::string file;
  };

  // It makes the FIFO, and asks QEMU what it will need to know in the pause.
  DeviceSave(std::shared_ptr<SourceJob> job, guest::Process qemu, const std::string& name);
  DeviceSave(const DeviceSave&) = delete;
  ~DeviceSave() { close_fifo(); }

  // Returns when QEMU stands still with its lock. The guest must be stopped, with active disks.
  void hold();

  // Lets QEMU go on, and returns the devices.
  std::string finish(uint64_t max_bytes);
  void give_up_disks();

  std::string copy(uint64_t max_bytes);  // in place of those three. It leaves the disks as they are

  // Lets QEMU go on, and waits for its answer. The calls above then throw. Returns whether QEMU may
  // have given up its disks.
  bool interrupt();

 private:
  void start();
  std::string read_to_end(uint64_t max_bytes);
  void check_no_blocker();
  void check_disks_flush();
  void check_disks_given_up();
  std::shared_ptr<const SaveFifo> fifo();
  void close_fifo();

  const std::shared_ptr<SourceJob> job_;
  const bool has_set_active_;      // QEMU's command, from 10.0 on
  const std::vector<Disk> disks_;  // that the guest can write
  std::mutex mutex_;               // for setting the rest
  std::shared_ptr<const SaveFifo> fifo_;
  std::shared_future<void> saved_;  // the answers to the two commands
  std::shared_future<void> given_up_;
  bool is_interrupted_ = false;
};

}  // namespace gangway::libvirt
