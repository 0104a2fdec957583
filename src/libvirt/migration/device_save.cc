#include "libvirt/migration/device_save.h"

#include <absl/strings/str_join.h>

#include "base/names.h"
#include "libvirt/storage/detached.h"

namespace gangway::libvirt {
namespace {

using nlohmann::json;

// QEMU waits for the guest's disks before it saves, and as it gives them up.
constexpr Duration kSilenceTimeout = 30s;
constexpr Duration kLookInterval = 2ms;        // for an answer that comes in place of bytes
constexpr Duration kHoldLookInterval = 100us;  // the guest stands still meanwhile
constexpr Duration kForEver = std::chrono::years(1);
constexpr int kFirstQemuWithSetActive = 10;

constexpr char kSave[] = "xen-save-devices-state";

std::shared_future<void> order(std::shared_ptr<SourceJob> job, const char* doing,
                               const char* command, json arguments) {
  return run_detached([=, job = std::move(job), arguments = std::move(arguments)] {
    job->ask(doing, command, arguments, kForEver);
  });
}

bool has_come(const std::shared_future<void>& answer, Duration wait = {}) {
  return answer.wait_for(wait) == std::future_status::ready;
}

Error silent(std::string_view what) {
  return {Error::kUnknown, "QEMU did not {} in {}", what, format_duration(kSilenceTimeout)};
}

Error cancelled() { return {Error::kFailed, "the domain's migration has been cancelled"}; }

bool has_set_active(SourceJob& job) {
  return job.ask("asking for its QEMU's version", "query-version")
             .value(json::json_pointer("/qemu/major"), 0) >= kFirstQemuWithSetActive;
}

std::vector<DeviceSave::Disk> list_written_disks(SourceJob& job) {
  std::vector<DeviceSave::Disk> disks;
  for (const json& drive : job.ask("listing its disks", "query-block")) {
    const json medium = drive.value("inserted", json::object());
    if (!medium.value("ro", true))
      disks.push_back({medium.value("node-name", ""), medium.value("file", "")});
  }
  return disks;
}

// QEMU tells nobody of a flush that fails as it stops a guest. The guest would get the error at its
// own next flush, but only on this host. Only a reopening reports one, and it flushes all its disks
// first: so this asks for one with options that QEMU refuses before it changes anything.
std::string flush_error(SourceJob& job, const std::vector<DeviceSave::Disk>& disks) {
  if (disks.empty()) return "";
  json options = json::array();
  for (const DeviceSave::Disk& disk : disks) {
    options.push_back({{"node-name", disk.node},
                       {"driver", "null-co"},  // it needs no other option, and is compared last
                       {"discard", "ignore"},
                       {"detect-zeroes", "unmap"}});
  }
  try {
    job.ask("flushing its disks", "blockdev-reopen", {{"options", options}}, kSilenceTimeout);
  } catch (const Error& error) {
    const std::string_view text = error.what();
    if (text.find("setting detect-zeroes to unmap is not allowed") != text.npos) return "";
    const size_t cause = text.find("Error flushing drive");
    if (cause == text.npos) throw;
    return std::string(text.substr(cause));
  }
  throw Error(Error::kFailed, "QEMU has reopened its disks with options that it should refuse");
}

}  // namespace

DeviceSave::DeviceSave(std::shared_ptr<SourceJob> job, guest::Process qemu, const std::string& name)
    : job_(std::move(job)),
      has_set_active_(has_set_active(*job_)),
      disks_(list_written_disks(*job_)),
      fifo_(std::make_shared<SaveFifo>(name, std::move(qemu))) {}

// The command heeds no blocker, and crashes QEMU for some. libvirt looks for them only at Begin.
void DeviceSave::check_no_blocker() {
  const json reasons = job_->ask("asking whether it can migrate", "query-migrate")
                           .value("blocked-reasons", json::array());
  if (reasons.empty()) return;
  throw Error(Error::kConflict, "cannot migrate domain: {}",
              absl::StrJoin(reasons.get<std::vector<std::string>>(), "; "));
}

// One call serves all disks, since each call adds milliseconds to the pause.
void DeviceSave::check_disks_flush() {
  const std::string error = flush_error(*job_, disks_);
  if (error.empty()) return;
  // QEMU does not name the disk. A failure that does not come again counts all the same.
  const auto failing = std::ranges::find_if(disks_, [&](const Disk& disk) {
    return disks_.size() == 1 || !flush_error(*job_, {disk}).empty();
  });
  throw Error(Error::kConflict,
              "cannot migrate domain: this host could not store what the guest wrote to {} ({}). "
              "A move would hide that from the guest",
              failing != disks_.end() ? plain_ascii(failing->file) : "a disk", error);
}

void DeviceSave::hold() {
  check_no_blocker();
  check_disks_flush();
  start();
}

std::string DeviceSave::finish(uint64_t max_bytes) { return read_to_end(max_bytes); }

std::string DeviceSave::copy(uint64_t max_bytes) {
  start();
  return read_to_end(max_bytes);
}

void DeviceSave::start() {
  {
    const std::lock_guard lock(mutex_);
    if (is_interrupted_) throw cancelled();
    saved_ = order(job_, "saving its devices", kSave,
                   {{"filename", fifo_->path().string()}, {"live", false}});
  }
  for (const Time deadline = now() + kSilenceTimeout; !fifo()->holds_qemu();) {
    if (now() > deadline) throw silent("begin to save its devices");
    if (!has_come(saved_, kHoldLookInterval)) continue;
    saved_.get();
    throw Error(Error::kFailed, "QEMU has not saved its devices into {}", fifo()->path().string());
  }
}

std::string DeviceSave::read_to_end(uint64_t max_bytes) {
  std::string bytes;
  size_t before = 0;
  for (Time deadline = now() + kSilenceTimeout; fifo()->read(bytes, kLookInterval);) {
    if (bytes.size() > max_bytes)
      throw Error(Error::kFailed, "its devices have more than {}", format_bytes(max_bytes));
    if (std::exchange(before, bytes.size()) < bytes.size()) {
      deadline = now() + kSilenceTimeout;
    } else if (has_come(saved_)) {
      saved_.get();  // QEMU keeps the FIFO open if the save fails
    }
    if (now() > deadline) throw silent("finish saving its devices");
  }
  if (!has_come(saved_, kSilenceTimeout)) throw silent("finish saving its devices");
  saved_.get();
  return fifo()->saved_in(bytes);
}

// QEMU 7.2 has no other command for it than a save. That of QEMU 10 would hide a failure.
void DeviceSave::give_up_disks() {
  constexpr char kDoing[] = "giving up its disks";
  {
    const std::lock_guard lock(mutex_);
    if (is_interrupted_) throw cancelled();
    given_up_ = has_set_active_
                    ? order(job_, kDoing, "blockdev-set-active", {{"active", false}})
                    : order(job_, kDoing, kSave, {{"filename", "/dev/null"}, {"live", true}});
  }
  close_fifo();
  if (!has_come(given_up_, kSilenceTimeout)) throw silent("give up its disks");
  try {
    given_up_.get();
  } catch (const Error& error) {
    if (has_set_active_ && error.kind() != Error::kUnknown) check_disks_given_up();
    throw;
  }
}

// QEMU's own error does not name the disk.
void DeviceSave::check_disks_given_up() {
  for (const json& node :
       job_->ask("asking about its disks", "query-named-block-nodes", {{"flat", true}})) {
    if (!node.value("active", true)) continue;
    throw Error(Error::kFailed, "QEMU could not give up the disk {}; its storage may be full",
                node.value("file", ""));
  }
}

// The save is read to its end, since QEMU never closes the FIFO of one that has failed.
bool DeviceSave::interrupt() {
  std::unique_lock lock(mutex_);
  is_interrupted_ = true;
  const std::shared_ptr<const SaveFifo> fifo = std::exchange(fifo_, nullptr);
  const std::shared_future<void> answer = given_up_.valid() ? given_up_ : saved_;
  lock.unlock();
  bool is_over = !answer.valid();
  for (const Time deadline = now() + Connection::kTimeout; !is_over && now() <= deadline;) {
    std::string unwanted;
    const bool has_more = fifo && fifo->read(unwanted, kLookInterval);
    is_over = has_come(answer, has_more ? Duration() : kLookInterval);
  }
  if (fifo) fifo->remove();
  if (is_over) return given_up_.valid();
  throw Error(Error::kUnknown, "libvirtd did not end the save of its devices in {}",
              format_duration(Connection::kTimeout));
}

void DeviceSave::close_fifo() {
  const std::lock_guard lock(mutex_);
  if (const auto last = std::exchange(fifo_, nullptr)) last->remove();
}

std::shared_ptr<const SaveFifo> DeviceSave::fifo() {
  const std::lock_guard lock(mutex_);
  if (!fifo_) throw cancelled();
  return fifo_;
}

}  // namespace gangway::libvirt
