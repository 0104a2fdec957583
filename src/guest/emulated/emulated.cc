#include "guest/emulated/emulated.h"

#include <absl/strings/numbers.h>
#include <fcntl.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <unistd.h>

#include "base/error.h"
#include "base/names.h"
#include "guest/emulated/spawn.h"
#include "guest/process/process_memory.h"
#include "guest/process/procfs.h"
#include "guest/process/socket.h"

namespace gangway::guest::emulated {
namespace {

// The files in an instance's directory, through which a later daemon finds it.
constexpr char kProcess[] = "process";  // who the process is: see Process::find()
constexpr char kControl[] = "control";  // its socket
constexpr char kOutput[] = "output";    // a FIFO with the first 64 KiB that it has printed
constexpr char kReady[] = "ready";      // exists once it has come up

// Long enough for a guest that reads all of its memory before it answers, on a busy host.
Duration answer_limit(uint64_t memory_bytes) { return 30s + memory_bytes / (32 * kMiB) * 1s; }

// Returns what the process has printed, to be appended to an error's text.
std::string tail_of(const File& output) {
  std::string text(64 * kKiB, 0);  // all that the pipe can hold
  text.resize(std::max<ssize_t>(0, ::read(output.descriptor(), text.data(), text.size())));
  constexpr size_t kKept = 300;  // a record's reason is short, and warnings come before the error
  if (text.size() > kKept) text = "..." + text.substr(text.size() - kKept);
  return text.empty() ? "" : "; it said: " + plain_ascii(std::move(text));
}

Block find_ram(const Process& process, uint64_t bytes) {
  const std::vector<Block> blocks = find_ram_blocks(process);
  if (std::ranges::count(blocks, bytes, &Block::bytes) != 1) {
    throw Error(Error::kInvalid, "its definition and its process differ in memory");
  }
  return *std::ranges::find(blocks, bytes, &Block::bytes);
}

class EmulatedGuest final : public DirectVmm {
 public:
  EmulatedGuest(const Settings& settings, Path directory, uint64_t bytes, const Process& process)
      : directory_(std::move(directory)),
        memory_(process, {find_ram(process, bytes)}, settings.track_writes) {}

  Memory& memory() override { return memory_; }
  bool is_alive() override { return memory_.process().is_alive(); }
  void destroy() override { memory_.process().kill(); }
  void pause() override { ask("pause"); }
  // It answers with the time from which it has run, which an earlier daemon may have caused.
  void resume() override {
    int64_t nanoseconds = 0;
    if (absl::SimpleAtoi(ask("resume"), &nanoseconds)) resumed_at_ = Time(nanoseconds * 1ns);
  }
  std::optional<Time> resumed_at() const override { return resumed_at_; }
  bool quiesce() override { return ask("quiesce").empty(); }
  void set_throttle(double share, Time until) override {
    ask(fmt::format("slow {} {}", share, to_seconds(until - now())));
  }
  std::string save_device_state() override { return ask("save"); }
  void load_device_state(std::string_view state) override { ask("load " + std::string(state)); }

 private:
  std::string ask(std::string_view request) {
    return call(directory_, request, answer_limit(memory_.pages() * kPageSize));
  }

  const Path directory_;
  ProcessMemory memory_;
  std::optional<Time> resumed_at_;
};

}  // namespace

std::string call(const Path& directory, std::string_view request, Duration limit) {
  const File socket = connect_to(directory / kControl, SOCK_SEQPACKET);
  if (::send(socket.descriptor(), request.data(), request.size(), MSG_NOSIGNAL) < 0) {
    throw system_error("writing to the guest's process");
  }
  if (!wait_until_readable(socket, limit)) {
    throw Error(Error::kUnknown, "the guest's process did not answer in time");
  }
  char reply[64 * kKiB];
  const ssize_t size = ::recv(socket.descriptor(), reply, sizeof reply, 0);
  if (size < 0) throw system_error("reading from the guest's process");
  if (size == 0) throw Error(Error::kUnknown, "the guest's process closed its socket");
  std::string result(reply + 1, size - 1);
  if (reply[0] == '+') return result;
  throw Error(Error::kFailed, "the guest refused to {}: {}", request.substr(0, request.find(' ')),
              plain_ascii(result.substr(0, 200)));
}

std::unique_ptr<Vmm> start(const Settings& settings, const proto::GuestDefinition& definition,
                           const Path& directory, Start how) {
  std::vector<std::string> command{settings.emulated_program};
  const auto& arguments = definition.emulated().arguments();
  command.insert(command.end(), arguments.begin(), arguments.end());
  command.insert(command.end(),
                 {"--host", settings.host, "--start", how == Start::kBoot ? "boot" : "empty"});
  File listener = listen_at(directory / kControl, SOCK_SEQPACKET);
  if (::mkfifo((directory / kOutput).c_str(), 0600) != 0) {
    throw system_error("preparing " + directory.string());
  }
  // Open at both ends and never blocking, so that printing can neither kill nor stall the process.
  const File output = File::open(directory / kOutput, O_RDWR | O_NONBLOCK);
  try {
    const Process process = spawn(std::move(command), output, listener, directory / kProcess);
    listener = {};  // so that its socket refuses us if it dies
    call(directory, "hello", 4 * answer_limit(definition.memory_bytes()));
    auto guest =
        std::make_unique<EmulatedGuest>(settings, directory, definition.memory_bytes(), process);
    File::open(directory / kReady, O_WRONLY | O_CREAT);
    return guest;
  } catch (const Error& error) {
    if (const auto process = Process::find(directory / kProcess)) process->kill();
    throw Error(error.kind(), "starting its process: {}{}", error.what(), tail_of(output));
  }
}

std::unique_ptr<Vmm> adopt(const Settings& settings, const proto::GuestDefinition& definition,
                           const Path& directory) {
  const std::optional<Process> process = Process::find(directory / kProcess);
  if (!process) return nullptr;
  if (!std::filesystem::exists(directory / kReady)) {
    process->kill();
    return nullptr;
  }
  return std::make_unique<EmulatedGuest>(settings, directory, definition.memory_bytes(), *process);
}

}  // namespace gangway::guest::emulated

// It looks for the process that prints to the FIFO, whose name may end in " (deleted)".
std::optional<pid_t> gangway::guest::find_orphan(const Path& directory) {
  const std::string output = Path("/") / directory.filename() / emulated::kOutput;
  for (const pid_t pid : procfs::all_processes()) {
    std::error_code ignored;  // it has ended, or is another user's
    const std::string target =
        std::filesystem::read_symlink(fmt::format("/proc/{}/fd/1", pid), ignored);
    if (target.find(output) != std::string::npos) return pid;
  }
  return std::nullopt;
}
