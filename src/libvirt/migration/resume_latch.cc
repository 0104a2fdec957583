#include "libvirt/migration/resume_latch.h"

#include <absl/strings/match.h>
#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <libvirt/libvirt-qemu.h>
#include <libvirt/virterror.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <span>

#include "libvirt/connection/status.h"
#include "libvirt/migration/quiet_stop.h"

namespace gangway::libvirt {
namespace {

namespace fs = std::filesystem;

constexpr char kTakePipe[] = R"({"execute":"getfd","arguments":{"fdname":"gangway-latch"}})";
constexpr char kDropPipe[] = R"({"execute":"closefd","arguments":{"fdname":"gangway-latch"}})";
constexpr char kDump[] =
    R"({"execute":"dump-guest-memory","arguments":{"protocol":"fd:gangway-latch",)"
    R"("paging":false,"detach":true,"begin":0,"length":1}})";

constexpr char kDoing[] = "telling QEMU whether it may resume";
constexpr char kCurrent = 'c';

// The pipe's size says whether the guest is meant to run.
constexpr int kPipeOfRunning = kPageSize;
constexpr int kPipeOfSuspended = 2 * kPageSize;

// No other pipe of QEMU's is open for both reading and writing. Returns an end for reading.
File find_pipe(const guest::Process& qemu) {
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
    if (count < 0) guest::wait_until_readable(pipe, 10ms);
  }
}

}  // namespace

std::string ResumeLatch::close(bool was_running, SourceJob* job) const {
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
  if (!refusal.empty()) ask(job, kDropPipe);
  return refusal;
}

void ResumeLatch::open(SourceJob* job) const {
  if (job == nullptr) end_inherited_job();
  if (find_pipe(qemu_)) open_in_doubt(job);
  put_snapshots_back();
}

// If libvirtd is slow to end it, the next job fails to begin, and the caller tries again.
void ResumeLatch::end_inherited_job() const {
  if (!JobAnchor::end(uuid_) || !qemu_.is_alive()) return;
  Connection::shared(uri_).call("ending its job", uuid_, [uuid = uuid_](virConnectPtr to) {
    const DomainHandle domain = find_domain(to, uuid);
    if (domain) await_end_of_job(virDomainGetName(domain.get()), 2s);
  });
}

// libvirtd 9.0 crashes if it hears of the end of a dump while the domain has no job.
void ResumeLatch::open_in_doubt(SourceJob* job) const {
  if (!qemu_.is_alive()) return;
  std::optional<SourceJob> own;
  try {
    if (job != nullptr) ask(job, kDropPipe);  // a dump that has not begun then never will
  } catch (const Error&) {
    job = nullptr;  // libvirtd has restarted
  }
  if (job == nullptr) {
    try {
      job = &own.emplace(uri_, uuid_, SourceJob::For::kKeeping);
    } catch (const Error& error) {
      if (error.kind() != Error::kFailed) throw;
      set_snapshots_aside();
      job = &own.emplace(uri_, uuid_, SourceJob::For::kKeeping);
    }
    job->outlast_daemon(qemu_);
    ask(job, kDropPipe);
  }
  const File pipe = find_pipe(qemu_);
  if (pipe && !read_to_end(pipe, Connection::kTimeout))
    throw Error(Error::kUnknown, "QEMU has not ended the dump that keeps it paused");
  ask(job, kDropPipe);  // QEMU answers this after it has told of that end
  if (!own) return;
  // If others resumed the guest just before close(), the dump has stopped it, and now resumed it.
  const bool was_resumed = own->is_running();
  own->cancel();
  if (was_resumed) ask_domain(uri_, "renewing its leases", uuid_, renew_leases);
}

// libvirt begins no job for a domain with a snapshot, which others can make while no daemon keeps
// them out. Only libvirt's record of it is removed. The file has each XML, parents first, after a
// letter that says whether it is the current one.
void ResumeLatch::set_snapshots_aside() const {
  const auto work = [file = snapshots_](const DomainHandle& domain) {
    const auto snapshots = snapshots_of(domain);
    if (snapshots.empty()) return;
    std::string text = fs::exists(file) ? read_file(file) : "";
    for (const auto& each : snapshots) {
      text += check(virDomainSnapshotIsCurrent(each.get(), 0)) == 1 ? kCurrent : '-';
      text += take(virDomainSnapshotGetXMLDesc(each.get(), VIR_DOMAIN_SNAPSHOT_XML_SECURE)) + '\0';
    }
    replace_unsynced_file(file, text);
    for (size_t i = snapshots.size(); i-- > 0;)
      check(virDomainSnapshotDelete(snapshots[i].get(), VIR_DOMAIN_SNAPSHOT_DELETE_METADATA_ONLY));
  };
  ask_domain(uri_, "setting its snapshots aside", uuid_, work);
}

// A record that libvirt refuses must not keep the guest paused.
void ResumeLatch::put_snapshots_back() const {
  if (!fs::exists(snapshots_)) return;
  const auto work = [text = read_file(snapshots_)](const DomainHandle& domain) {
    for (const auto& part : absl::StrSplit(text, '\0', absl::SkipEmpty())) {
      const std::string xml(part.substr(1));
      const unsigned flags = VIR_DOMAIN_SNAPSHOT_CREATE_REDEFINE |
                             (part[0] == kCurrent ? VIR_DOMAIN_SNAPSHOT_CREATE_CURRENT : 0);
      virDomainSnapshotFree(check(virDomainSnapshotCreateXML(domain.get(), xml.c_str(), flags)));
    }
  };
  try {
    ask_domain(uri_, "putting its snapshots back", uuid_, work);
    fs::remove(snapshots_);
  } catch (const Error& error) {
    if (error.kind() == Error::kUnknown) throw;
    const Path kept = snapshots_.native() + ".refused";
    fs::rename(snapshots_, kept);
    spdlog::error("{}; their XML is in {}: uuid={}", error.what(), kept.string(), uuid_);
  }
}

std::optional<ResumeLatch::Closed> ResumeLatch::find(const guest::Process& qemu) {
  const File pipe = find_pipe(qemu);
  if (!pipe) return std::nullopt;
  return Closed{.was_running = ::fcntl(pipe.descriptor(), F_GETPIPE_SZ) == kPipeOfRunning};
}

// Returns why libvirt or QEMU has refused the command, or an empty text. Throws if neither answers.
std::string ResumeLatch::ask(SourceJob* job, std::string json, std::shared_ptr<File> passed) const {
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
  return ask_domain(uri_, kDoing, uuid_, [work](const auto& domain) { return work(domain.get()); });
}

}  // namespace gangway::libvirt
