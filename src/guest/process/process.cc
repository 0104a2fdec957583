#include "guest/process/process.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/file.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <csignal>
#include <sstream>
#include <thread>

#include "base/error.h"

namespace gangway::guest {
namespace {

constexpr Duration kLaunchLimit = 10s;
constexpr Duration kExitLimit = 60s;

// From the text of /proc/PID/stat: its pid and its starting time, which no other process shares.
std::pair<pid_t, uint64_t> identify(const std::string& stat) {
  std::pair<pid_t, uint64_t> identity{};
  std::istringstream(stat) >> identity.first;
  std::istringstream fields(stat.substr(stat.rfind(')') + 1));
  std::string skipped;
  for (int field = 3; field < 22; ++field) fields >> skipped;
  if (!(fields >> identity.second)) return {};
  return identity;
}

}  // namespace

void lock_record(const File& record, const Path& path) {
  const Time deadline = now() + kLaunchLimit;
  while (::flock(record.descriptor(), LOCK_EX | LOCK_NB) != 0) {
    if (now() > deadline) throw system_error("waiting for the process in " + path.string());
    std::this_thread::sleep_for(1ms);
  }
}

// After the deadline, what is ready is still accepted: it may be this daemon that was stopped.
bool wait_until_readable(const File& file, Duration limit) {
  const Time deadline = now() + limit;
  pollfd event{file.descriptor(), POLLIN};
  for (;;) {
    const auto left = std::chrono::ceil<std::chrono::milliseconds>(deadline - now());
    const int count = ::poll(&event, 1, static_cast<int>(std::max(0L, left.count())));
    if (count >= 0) return count > 0;
    if (errno != EINTR) throw system_error("waiting for a guest's process");
  }
}

std::optional<Process> Process::open(pid_t pid) {
  const auto handle = static_cast<int>(::syscall(SYS_pidfd_open, pid, 0));
  // The last two say that the pid now names a thread of some other process.
  if (handle < 0 && (errno == ESRCH || errno == EINVAL || errno == ENOENT)) return std::nullopt;
  if (handle < 0) throw system_error(fmt::format("finding process {}", pid));
  return Process(pid, File(handle));
}

std::optional<Process> Process::find(const Path& record) {
  if (!std::filesystem::exists(record)) return std::nullopt;
  const File file = File::open(record, O_RDONLY);
  lock_record(file, record);
  ::flock(file.descriptor(), LOCK_UN);
  const auto recorded = identify(read_file(record));
  if (recorded.first == 0) return std::nullopt;

  std::optional<Process> process = open(recorded.first);
  if (!process) return std::nullopt;
  try {
    if (identify(read_file(fmt::format("/proc/{}/stat", process->pid()))) != recorded) {
      return std::nullopt;
    }
  } catch (const Error&) {
    if (process->is_alive()) throw;
  }
  if (!process->is_alive()) return std::nullopt;
  return process;
}

bool Process::is_alive() const { return !wait_until_readable(*handle_, 0s); }

void Process::kill() const {
  if (::syscall(SYS_pidfd_send_signal, pidfd(), SIGKILL, nullptr, 0) != 0 && errno != ESRCH) {
    throw system_error(fmt::format("ending process {}", pid_));
  }
  if (!wait_until_readable(*handle_, kExitLimit)) {
    throw Error(Error::kUnknown, "process {} has not ended; it may be stuck on a disk", pid_);
  }
}

}  // namespace gangway::guest
