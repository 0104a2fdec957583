#include "guest/vmm_process.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/statfs.h>
#include <unistd.h>

#include "base/error.h"
#include "guest/socket.h"

namespace gangway::guest {
namespace {

// Open at both ends and never blocking, so that printing can neither kill nor stall the process.
File open_output(const Path& directory) {
  return File::open(directory / "output", O_RDWR | O_NONBLOCK);
}

off_t offset(PageNumber page) { return static_cast<off_t>(uint64_t{page} * kPageSize); }

// Others may be writing there, but what is read is not used.
__attribute__((no_sanitize("thread"))) void touch(const volatile uint8_t* byte) { (void)*byte; }

}  // namespace

std::unique_ptr<VmmProcess> VmmProcess::start(const Path& directory, uint64_t memory_bytes,
                                              Launch launch, std::vector<File> descriptors) {
  if (memory_bytes == 0 || memory_bytes % kPageSize != 0 || memory_bytes / kPageSize > UINT32_MAX) {
    throw Error(Error::kInvalid, "a guest's memory must be a whole number of 4 KiB pages");
  }
  File memory = File::open(directory / "memory", O_RDWR | O_CREAT | O_EXCL);
  if (::ftruncate(memory.descriptor(), static_cast<off_t>(memory_bytes)) != 0 ||
      ::mkfifo((directory / "output").c_str(), 0600) != 0) {
    throw system_error("preparing " + directory.string());
  }
  File::open(directory / "confined", O_WRONLY | O_CREAT);
  const File output = open_output(directory);
  launch.output = output.descriptor();
  launch.descriptors = {memory.descriptor()};
  for (const File& file : descriptors) launch.descriptors.push_back(file.descriptor());

  try {
    Process process = Process::launch(launch, directory / "process");
    descriptors.clear();  // so that its sockets refuse us if it dies
    return std::make_unique<VmmProcess>(
        directory, std::move(memory), memory_bytes, std::move(process),
        launch.allow_sendmsg ? Holders::kMayBePassedOn : Holders::kOnlyUs);
  } catch (const Error&) {
    if (const auto process = Process::find(directory / "process")) process->kill();
    throw;
  }
}

void VmmProcess::wait_ready(const std::function<void()>& talk) const {
  try {
    talk();
    File::open(directory_ / "ready", O_WRONLY | O_CREAT);
  } catch (const Error& error) {
    process_.kill();
    throw Error(error.kind(), "starting its process: {}{}", error.what(), output_tail());
  }
}

std::unique_ptr<VmmProcess> VmmProcess::adopt(const Path& directory, uint64_t memory_bytes) {
  std::optional<Process> process = Process::find(directory / "process");
  if (!process) return nullptr;
  if (!std::filesystem::exists(directory / "ready")) {
    process->kill();
    return nullptr;
  }
  return std::make_unique<VmmProcess>(directory, File::open(directory / "memory", O_RDWR),
                                      memory_bytes, std::move(*process), Holders::kUnknown);
}

VmmProcess::VmmProcess(Path directory, File memory, uint64_t memory_bytes, Process process,
                       Holders holders)
    : directory_(std::move(directory)),
      file_(std::move(memory)),
      holders_(holders),
      process_(std::move(process)),
      output_(open_output(directory_)),
      dirty_log_(process_, file_, memory_bytes),
      inspector_(process_.pid(), procfs::FileId::of(file_)) {
  void* address =
      ::mmap(nullptr, memory_bytes, PROT_READ | PROT_WRITE, MAP_SHARED, file_.descriptor(), 0);
  if (address == MAP_FAILED) throw system_error("mapping the memory in " + directory_.string());
  ::madvise(address, memory_bytes, MADV_DONTDUMP);
  memory_ = {static_cast<uint8_t*>(address), memory_bytes};
}

VmmProcess::~VmmProcess() { ::munmap(memory_.data(), memory_.size()); }

// Unlike mincore, this counts a page that has been swapped out as data.
bool VmmProcess::is_hole(PageRange pages) const {
  const off_t data = ::lseek(file_.descriptor(), offset(pages.begin), SEEK_DATA);
  return data < 0 ? errno == ENXIO : data >= offset(pages.end);
}

// A touch takes no lock that other threads need, but ends the daemon with SIGBUS if the file system
// is full. fallocate reports that instead, but holds the file's lock while the kernel clears the
// memory, so that only one thread works. It is therefore used only when space is short.
//
// MADV_POPULATE_WRITE holds a lock on the daemon's whole address space, at low priority. Whoever
// starts a thread for a pause would wait for it.
bool VmmProcess::populate(PageRange pages) const {
  constexpr uint64_t kAmpleSpace = kGiB;  // more than all threads can take between check and touch
  struct statfs space{};
  const bool ample =
      ::fstatfs(file_.descriptor(), &space) == 0 && space.f_bavail * space.f_bsize >= kAmpleSpace;
  while (!ample && ::fallocate(file_.descriptor(), 0, offset(pages.begin),
                               offset(pages.end - pages.begin)) != 0) {
    if (errno == EOPNOTSUPP) break;
    if (errno != EINTR) return false;
  }
  for (PageNumber page = pages.begin; page < pages.end; ++page) touch(&memory_[offset(page)]);
  return true;
}

Doubt VmmProcess::inspect(Stage stage) {
  const auto tracked = dirty_log_.mapping();
  if (!tracked) return "the kernel does not track its writes";
  if (::access((directory_ / "confined").c_str(), F_OK) != 0) {
    return "it was started by an earlier version of Gangway";
  }
  const Doubt doubt = inspector_.inspect(*tracked, stage);
  return process_.is_alive() ? doubt : "its process has ended";
}

// Without tracking, every scan reads all memory, and there is nothing to bypass.
bool VmmProcess::may_bypass_tracking() {
  const auto tracked = dirty_log_.mapping();
  return tracked && inspector_.may_bypass(*tracked);
}

std::unique_ptr<AccessWatch> VmmProcess::watch_access() const {
  return watch_other_processes(process_.pid(), file_, holders_);
}

std::string VmmProcess::output_tail() const {
  std::string text(64 * kKiB, 0);  // all that the pipe can hold
  text.resize(std::max<ssize_t>(0, ::read(output_.descriptor(), text.data(), text.size())));
  constexpr size_t kKept = 300;  // a record's reason is short, and warnings come before the error
  if (text.size() > kKept) text = "..." + text.substr(text.size() - kKept);
  return text.empty() ? "" : "; it said: " + printable(std::move(text));
}

}  // namespace gangway::guest
