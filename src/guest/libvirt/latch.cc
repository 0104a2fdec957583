#include "guest/libvirt/latch.h"

#include <absl/strings/match.h>
#include <fcntl.h>
#include <libvirt/libvirt-qemu.h>
#include <libvirt/virterror.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

namespace gangway::guest::libvirt {
namespace {

namespace fs = std::filesystem;

constexpr char kTakePipe[] = R"({"execute":"getfd","arguments":{"fdname":"gangway-latch"}})";
constexpr char kDropPipe[] = R"({"execute":"closefd","arguments":{"fdname":"gangway-latch"}})";
constexpr char kDump[] =
    R"({"execute":"dump-guest-memory","arguments":{"protocol":"fd:gangway-latch",)"
    R"("paging":false,"detach":true,"begin":0,"length":1}})";

constexpr char kDoing[] = "telling QEMU whether it may resume";

// The pipe's size says whether the guest is meant to run.
constexpr int kPipeOfRunning = kPageSize;
constexpr int kPipeOfSuspended = 2 * kPageSize;

// No other pipe of QEMU's is open for both reading and writing. Returns an end for reading.
File find_pipe(const Process& qemu) {
  constexpr fs::perms kBoth = fs::perms::owner_read | fs::perms::owner_write;
  std::error_code gone;
  for (fs::directory_iterator link(fmt::format("/proc/{}/fd", qemu.pid()), gone), end; link != end;
       link.increment(gone)) {
    if (!fs::read_symlink(*link, gone).native().starts_with("pipe:")) continue;
    if ((link->symlink_status(gone).permissions() & kBoth) != kBoth || gone) continue;
    File pipe(::open(link->path().c_str(), O_RDONLY | O_NONBLOCK | O_CLOEXEC));
    if (!pipe && errno != ENOENT && errno != ESRCH) throw system_error("opening QEMU's latch");
    if (pipe && qemu.is_alive()) return pipe;
  }
  return {};
}

// Returns whether QEMU has closed the pipe in that time, which it does when the dump has ended.
bool read_to_end(const File& pipe, Duration limit) {
  char unused[kPageSize];
  for (const Time deadline = now() + limit;;) {
    const ssize_t count = ::read(pipe.descriptor(), unused, sizeof unused);
    if (count == 0) return true;
    if (now() >= deadline) return false;
    if (count < 0) wait_until_readable(pipe, 10ms);
  }
}

}  // namespace

bool Latch::close(bool was_running, SourceJob* job) const {
  int ends[2];
  if (::pipe2(ends, O_CLOEXEC) != 0) throw system_error("making a pipe");
  const File reading(ends[0]), writing(ends[1]);
  const int size = was_running ? kPipeOfRunning : kPipeOfSuspended;
  if (::fcntl(ends[1], F_SETPIPE_SZ, size) != size) throw system_error("narrowing a pipe");
  writing.write(as_bytes(std::string(size, '\0')));
  // Two calls, so that no dump begins of whose pipe open() could not know.
  const auto both_ends =
      std::make_shared<File>(File::open(fmt::format("/proc/self/fd/{}", ends[1]), O_RDWR));
  std::string refusal = ask(job, kTakePipe, both_ends);
  if (refusal.empty()) refusal = ask(job, kDump);
  if (refusal.empty()) return true;
  spdlog::warn("{}: {}; others could resume its paused copy while this daemon is down: uuid={}",
               kDoing, refusal, uuid_);
  ask(job, kDropPipe);
  return false;
}

// libvirtd 9.0 crashes if it hears of the end of a dump while the domain has no job.
void Latch::open(SourceJob* job) const {
  const File pipe = find_pipe(qemu_);
  if (!pipe) return;
  std::optional<SourceJob> own;
  try {
    if (job != nullptr) ask(job, kDropPipe);  // a dump that has not begun then never will
  } catch (const Error&) {
    job = nullptr;  // libvirtd has restarted
  }
  if (job == nullptr) {
    job = &own.emplace(uri_, uuid_, SourceJob::For::kKeeping);
    ask(job, kDropPipe);
  }
  if (!read_to_end(pipe, Connection::kTimeout))
    throw Error(Error::kUnknown, "QEMU has not ended the dump that keeps it paused");
  ask(job, kDropPipe);  // QEMU answers this after it has told of that end
  if (own) own->cancel();
}

std::optional<Latch::Closed> Latch::find(const Process& qemu) {
  const File pipe = find_pipe(qemu);
  if (!pipe) return std::nullopt;
  return Closed{.was_running = ::fcntl(pipe.descriptor(), F_GETPIPE_SZ) == kPipeOfRunning};
}

// Returns why libvirt or QEMU has refused the command, or an empty text. Throws if neither answers.
std::string Latch::ask(SourceJob* job, std::string json, std::shared_ptr<File> passed) const {
  const auto work = [json = std::move(json), passed = std::move(passed),
                     qemu = qemu_](virDomainPtr domain) -> std::string {
    if (!qemu.is_alive()) throw Error(Error::kNotFound, "it has stopped");
    int descriptor = passed ? passed->descriptor() : -1;
    char* text = nullptr;
    const int result = passed
                           ? virDomainQemuMonitorCommandWithFiles(
                                 domain, json.c_str(), 1, &descriptor, nullptr, nullptr, &text, 0)
                           : virDomainQemuMonitorCommand(domain, json.c_str(), &text, 0);
    if (result < 0) {
      const int code = virGetLastErrorCode();
      const Error error = last_error();
      if (code != VIR_ERR_ACCESS_DENIED && code != VIR_ERR_NO_SUPPORT) throw Error(error);
      return error.what();
    }
    const std::string reply = take(text);
    return absl::StrContains(reply, R"("return")") ? "" : reply;
  };
  if (job != nullptr) return job->with_domain(kDoing, work);
  return Connection::shared(uri_).call(kDoing, uuid_, [work, uuid = uuid_](virConnectPtr to) {
    return work(get_domain(to, uuid).get());
  });
}

}  // namespace gangway::guest::libvirt
