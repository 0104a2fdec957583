#pragma once

#include <functional>
#include <memory>

#include "guest/dirty_log.h"
#include "guest/evidence.h"
#include "guest/process.h"
#include "guest/vmm.h"

namespace gangway::guest {

// The process and the memory file that every kind of guest has. A later daemon finds them through
// the files in the instance's directory.
//
//   memory    its RAM. Only the daemon's user may open it; the process inherits a descriptor
//   process   who the process is: see Process
//   output    a FIFO with the first 64 KiB that the process has printed
//   confined  exists if the process runs under this version's confinement_filter()
//   ready     exists once wait_ready() has succeeded
class VmmProcess {
 public:
  static constexpr int kMemoryDescriptor = 3;  // in the process; the others follow it

  // Does not wait for the process to come up. It inherits `descriptors`.
  static std::unique_ptr<VmmProcess> start(const Path& directory, uint64_t memory_bytes,
                                           Launch launch, std::vector<File> descriptors);
  // As guest::adopt.
  static std::unique_ptr<VmmProcess> adopt(const Path& directory, uint64_t memory_bytes);

  VmmProcess(Path directory, File memory, uint64_t memory_bytes, Process process, Holders holders);
  VmmProcess(const VmmProcess&) = delete;
  VmmProcess& operator=(const VmmProcess&) = delete;
  ~VmmProcess();

  // Call this once, after start(). `talk` must return when the process is ready for use. If it
  // throws, the process is ended, and the error includes the process's output.
  void wait_ready(const std::function<void()>& talk) const;

  const Path& directory() const { return directory_; }
  MutableBytes memory() const { return memory_; }
  bool is_hole(PageRange pages) const;
  bool populate(PageRange pages) const;
  Doubt inspect(Stage stage);
  bool may_bypass_tracking();
  std::unique_ptr<AccessWatch> watch_access() const;
  const Process& process() const { return process_; }
  DirtyLog& dirty_log() { return dirty_log_; }
  // Returns what the process has printed since the last call, to be appended to an error's text.
  std::string output_tail() const;

 private:
  Path directory_;
  File file_;
  Holders holders_;
  Process process_;
  File output_;
  DirtyLog dirty_log_;
  ProcessInspector inspector_;
  MutableBytes memory_;
};

// The part of Vmm that is the same for every kind of guest.
class ProcessBackedVmm : public DirectVmm, public Memory {
 public:
  explicit ProcessBackedVmm(std::unique_ptr<VmmProcess> vmm_process)
      : vmm_process_(std::move(vmm_process)) {}

  Memory& memory() final { return *this; }
  MutableBytes mapping() const { return vmm_process_->memory(); }
  size_t pages() const final { return mapping().size() / kPageSize; }
  void read(std::span<const PageNumber> pages, MutableBytes into) const final {
    for (size_t i = 0; i < pages.size(); ++i) {
      std::memcpy(&into[i * kPageSize], &mapping()[size_t{pages[i]} * kPageSize], kPageSize);
    }
  }
  void write(std::span<const PageNumber> pages, Bytes from) final {
    for (size_t i = 0; i < pages.size(); ++i) {
      std::memcpy(&mapping()[size_t{pages[i]} * kPageSize], &from[i * kPageSize], kPageSize);
    }
  }
  bool is_hole(PageRange pages) const final { return vmm_process_->is_hole(pages); }
  bool populate(PageRange pages) final { return vmm_process_->populate(pages); }
  std::optional<std::vector<PageRange>> take_dirty(PageRange within) override {
    return vmm_process_->dirty_log().take_dirty(within);
  }
  Doubt inspect(Stage stage) final { return vmm_process_->inspect(stage); }
  std::unique_ptr<AccessWatch> watch_access() final { return vmm_process_->watch_access(); }
  bool may_bypass_tracking() final { return vmm_process_->may_bypass_tracking(); }
  bool is_alive() final { return vmm_process_->process().is_alive(); }
  void destroy() final { vmm_process_->process().kill(); }

 protected:
  const VmmProcess& vmm_process() const { return *vmm_process_; }

 private:
  std::unique_ptr<VmmProcess> vmm_process_;
};

}  // namespace gangway::guest
