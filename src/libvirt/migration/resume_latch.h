// Makes QEMU itself refuse to resume a paused guest.
//
// A job of libvirt's keeps others from resuming a domain, but ends when libvirtd
// does. QEMU refuses to resume while it dumps the guest's memory. So the latch is a dump of one
// byte, into a full pipe of which QEMU has both ends. That needs no other process and no file, and
// QEMU goes on answering libvirt. Reading the pipe opens the latch.
//
// Any thread may call. Every call blocks for a bounded time, and throws Error.
#pragma once

#include "guest/process/process.h"
#include "libvirt/migration/phases.h"

namespace gangway::libvirt {

class ResumeLatch {
 public:
  ResumeLatch(std::string uri, std::string uuid, guest::Process qemu, const Path& notes)
      : uri_(std::move(uri)),
        uuid_(std::move(uuid)),
        qemu_(std::move(qemu)),
        snapshots_(notes / "snapshots") {}

  // For a paused domain. Returns an empty text, or why libvirt or QEMU will not have it, as under a
  // security policy. If it throws, the latch may close later, unless open_in_doubt() is called.
  // With a job it uses that job's connection, on which no other domain can hold it up.
  [[nodiscard]] std::string close(bool was_running, SourceJob* job = nullptr) const;
  // It is safe to repeat. Without the domain's job it begins one, so the domain must have none,
  // other than that of an earlier daemon's JobAnchor.
  void open(SourceJob* job = nullptr) const;
  void open_in_doubt(SourceJob* job) const;  // also waits for the calls of a close() that threw

  // If any daemon has begun to close it, and none has opened it since: what close() was told. So a
  // hold is known even if run_dir has been lost. It asks no libvirtd.
  struct Closed {
    bool was_running;
  };
  static std::optional<Closed> find(const guest::Process& qemu);

 private:
  void end_inherited_job() const;
  void set_snapshots_aside() const;
  void put_snapshots_back() const;
  std::string ask(SourceJob* job, std::string json, std::shared_ptr<File> passed = nullptr) const;

  const std::string uri_;
  const std::string uuid_;
  const guest::Process qemu_;
  const Path snapshots_;  // libvirt's records of them, while they are set aside
};

}  // namespace gangway::libvirt
