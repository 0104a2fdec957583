#pragma once

#include <functional>
#include <memory>

#include "guest/evidence.h"
#include "guest/guest.h"
#include "guest/process.h"
#include "guest/tracker.h"

namespace gangway::guest {

// The process and the memory file that every kind of guest has. A later daemon finds them through
// the files in the instance's directory.
//
//   memory    its RAM. Only the daemon's user may open it; the process inherits a descriptor
//   process   who the process is: see Process
//   output    a FIFO with the first 64 KiB that the process has printed
//   confined  exists if the process runs under this version's confinement_filter()
//   ready     exists once greet() has succeeded
class Instance {
 public:
  static constexpr int kMemoryDescriptor = 3;  // in the process; the others follow it

  // Does not wait for the process to come up. It inherits `descriptors`.
  static std::unique_ptr<Instance> start(const Path& directory, uint64_t memory_bytes,
                                         Launch launch, std::vector<File> descriptors);
  // As guest::adopt.
  static std::unique_ptr<Instance> adopt(const Path& directory, uint64_t memory_bytes);

  Instance(Path directory, File memory, uint64_t memory_bytes, Process process, Holders holders);
  Instance(const Instance&) = delete;
  Instance& operator=(const Instance&) = delete;
  ~Instance();

  // Call this once, after start(). `talk` must return when the process is ready for use. If it
  // throws, the process is ended, and the error includes the process's output.
  void greet(const std::function<void()>& talk) const;

  const Path& directory() const { return directory_; }
  MutableBytes memory() const { return memory_; }
  bool is_hole(PageRange pages) const;
  bool provide(PageRange pages) const;
  Doubt inspect(Stage stage);
  std::unique_ptr<AccessWatch> watch_access() const;
  const Process& process() const { return process_; }
  Tracker& tracker() { return tracker_; }
  // Returns what the process has printed since the last call, to be appended to an error's text.
  std::string last_words() const;

 private:
  Path directory_;
  File file_;
  Holders holders_;
  Process process_;
  File output_;
  Tracker tracker_;
  ProcessInspector inspector_;
  MutableBytes memory_;
};

// The part of Vmm that is the same for every kind of guest.
class InstanceGuest : public Guest {
 public:
  explicit InstanceGuest(std::unique_ptr<Instance> instance) : instance_(std::move(instance)) {}

  MutableBytes memory() final { return instance_->memory(); }
  bool is_hole(PageRange pages) final { return instance_->is_hole(pages); }
  bool provide(PageRange pages) final { return instance_->provide(pages); }
  std::optional<std::vector<PageRange>> take_dirty(PageRange within) override {
    return instance_->tracker().take_dirty(within);
  }
  Doubt inspect(Stage stage) final { return instance_->inspect(stage); }
  std::unique_ptr<AccessWatch> watch_access() final { return instance_->watch_access(); }
  bool is_alive() final { return instance_->process().is_alive(); }
  void destroy() final { instance_->process().kill(); }

 protected:
  const Instance& instance() const { return *instance_; }

 private:
  std::unique_ptr<Instance> instance_;
};

}  // namespace gangway::guest
