#pragma once

#include <functional>
#include <memory>

#include "guest/process/process_memory.h"
#include "guest/vmm.h"

namespace gangway::guest {

// The process of a guest that Gangway starts itself. A later daemon finds it through the files in
// the instance's directory.
//
//   process   who the process is: see Process
//   output    a FIFO with the first 64 KiB that the process has printed
//   ready     exists once it has come up
class VmmProcess {
 public:
  // The process inherits `descriptors`. `talk` must return when it is ready for use. If that
  // throws, the process is ended, and the error includes the process's output.
  static std::unique_ptr<VmmProcess> start(const Settings& settings, const Path& directory,
                                           uint64_t memory_bytes, Launch launch,
                                           std::vector<File> descriptors,
                                           const std::function<void()>& talk);
  // As guest::adopt.
  static std::unique_ptr<VmmProcess> adopt(const Settings& settings, const Path& directory,
                                           uint64_t memory_bytes);

  VmmProcess(const Settings& settings, Path directory, uint64_t memory_bytes,
             const Process& process);

  const Path& directory() const { return directory_; }
  ProcessMemory& memory() { return memory_; }
  // Returns what the process has printed since the last call, to be appended to an error's text.
  std::string output_tail() const;

 private:
  const Path directory_;
  const File output_;
  ProcessMemory memory_;
};

// The part of Vmm that is the same for every kind of guest that Gangway starts.
class ProcessBackedVmm : public DirectVmm {
 public:
  explicit ProcessBackedVmm(std::unique_ptr<VmmProcess> vmm_process)
      : vmm_process_(std::move(vmm_process)) {}

  Memory& memory() final { return vmm_process_->memory(); }
  bool is_alive() final { return vmm_process_->memory().process().is_alive(); }
  void destroy() final { vmm_process_->memory().process().kill(); }

 protected:
  const VmmProcess& vmm_process() const { return *vmm_process_; }

 private:
  std::unique_ptr<VmmProcess> vmm_process_;
};

}  // namespace gangway::guest
