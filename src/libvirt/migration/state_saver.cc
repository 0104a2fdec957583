#include "libvirt/migration/state_saver.h"

#include <absl/strings/match.h>
#include <absl/strings/str_replace.h>
#include <spdlog/spdlog.h>

#include <thread>

#include "libvirt/storage/detached.h"

namespace gangway::libvirt {
namespace {

using namespace std::string_view_literals;

constexpr Duration kWaitBeforeParking = 100ms;
constexpr Duration kRest = 10ms;
constexpr uint64_t kBytesOfZeroPage = 9;     // in the stream
constexpr uint64_t kPagesInDowntime = 1024;  // with fewer left, QEMU may stop the guest
// QEMU can be 2.5 times this far ahead of what has been read. That must be less than its devices
// and their description: 76 KB for the barest q35 machine, and 18 KB for a microvm.
constexpr size_t kNarrowSocketBytes = 24 * kKiB;
constexpr size_t kNarrowestSocketBytes = 6 * kKiB;
// On the return path: the destination has loaded everything. Only then does Perform return.
constexpr std::string_view kLoaded = "\0\1\0\4\0\0\0\0"sv;

// A cookie lists what its host supports, and libvirt turns this on if both do.
bool has_switchover_ack(const std::string& cookie) {
  return absl::StrContains(absl::StrReplaceAll(cookie, {{"\"", "'"}}),
                           "<cap name='switchover-ack'");
}

// The thread may outlive its caller, if libvirtd hangs.
std::future<std::string> perform(const std::shared_ptr<SourceJob>& job,
                                 const std::shared_ptr<StreamSocket>& socket,
                                 const std::string& prepared_cookie) {
  return run_detached([job, socket, prepared_cookie] {
    try {
      return job->perform(socket->path(), prepared_cookie);
    } catch (const Error&) {
      // If libvirtd has died, QEMU would go on to stop the guest, and then wait for libvirtd.
      socket->shut_down();
      throw;
    }
  });
}

// An old machine's stream may not show its end, and an answer that comes early cuts it short. But
// QEMU takes no command until it has written all.
void answer_once_saved(std::shared_ptr<SourceJob> job, std::shared_ptr<StreamSocket> socket) {
  std::thread([job = std::move(job), socket = std::move(socket)] {
    try {
      job->set_downtime_limit(kDowntimeLimit);
      socket->send(kLoaded);
    } catch (const Error&) {
      socket->shut_down();
    }
  }).detach();
}

}  // namespace

StateSaver::StateSaver(std::shared_ptr<SourceJob> job, const Path& directory, uint64_t memory_bytes,
                       const std::string& prepared_cookie)
    : job_(std::move(job)),
      socket_(std::make_shared<StreamSocket>(directory)),
      performed_(perform(job_, socket_, prepared_cookie)),
      waits_for_our_stop_(has_switchover_ack(job_->cookie()) &&
                          has_switchover_ack(prepared_cookie)),
      filter_(memory_bytes) {}

bool StateSaver::read_ahead(const guest::Process& qemu, bool state_is_small) {
  try {
    socket_->accept();
    // By default QEMU would stop the guest with 300 ms of its own work left. libvirt restores the
    // limit after the job only if it is set after Perform has begun.
    job_->set_downtime_limit(kDowntimeLimit);
    read_first_round();
    if (filter_.stage() != Stage::kRunning) return false;
    // A narrow socket takes three times as long. But QEMU cannot get far ahead in it.
    socket_->narrow(qemu, state_is_small ? kNarrowestSocketBytes : kNarrowSocketBytes);
    read_first_round();
    if (filter_.stage() != Stage::kRunning) return false;
  } catch (const Error& error) {
    throw explain(error);
  }
  waiting_ = std::async(std::launch::async, [this] { park_unless_needed(); });
  return true;
}

// A guest that does not run leaves QEMU nothing to free.
void StateSaver::park_unless_needed() try {
  const auto is_needed_within = [this](Duration wait) {
    std::unique_lock lock(mutex_);
    return changed_.wait_for(lock, wait, [&] { return is_catching_up_ || is_released_; });
  };
  do {
    if (is_needed_within(kWaitBeforeParking)) return;
  } while (!job_->is_running());
  if (is_needed_within(0s) || !is_performing_after(0s) || parking_.park()) return;
  could_not_wait_ = true;
  throw Error(Error::kFailed, "QEMU could not be kept waiting for the pause");
} catch (const Error&) {
  interrupt();
  throw;
}

// It stops where QEMU could not reach the end of the round, even if all the rest were zeros.
void StateSaver::read_first_round() {
  const uint64_t reserve = socket_->max_bytes_ahead() / kBytesOfZeroPage + kPagesInDowntime;
  const auto has_room = [&] { return filter_.pages_left_in_first_round() > reserve; };
  while (filter_.stage() == Stage::kHeader || (filter_.stage() == Stage::kRunning && has_room())) {
    // After one large read, the socket could take all the rest of a nearly empty guest.
    const std::string_view bytes =
        socket_->read(filter_.stage() == Stage::kHeader ? kKiB : SIZE_MAX);
    if (bytes.empty()) filter_.check_complete();
    filter_.feed(bytes);
  }
}

// QEMU may stop the guest before it has heard of the limit, and answers only when it has been read.
void StateSaver::skip_reading_ahead(const guest::Process& qemu, bool state_is_small) {
  try {
    socket_->accept();
  } catch (const Error& error) {
    throw explain(error);
  }
  // The socket must be narrowed as soon as libvirtd has given it to QEMU.
  for (const Time deadline = now() + Connection::kTimeout;;) {
    try {
      socket_->narrow(qemu, state_is_small ? kNarrowestSocketBytes : kNarrowSocketBytes);
      break;
    } catch (const Error& error) {
      if (now() > deadline || !is_performing_after(100us)) throw explain(error);
    }
  }
  std::thread([job = job_] {
    try {
      job->set_downtime_limit(kDowntimeLimit);
    } catch (const Error& error) {
      spdlog::debug("{}", error.what());
    }
  }).detach();
}

std::optional<Time> StateSaver::stopped_since() {
  const std::lock_guard lock(mutex_);
  return progress_.has_stopped ? std::optional(progress_.last_running) : std::nullopt;
}

std::optional<Time> StateSaver::catch_up(Time deadline) {
  std::unique_lock lock(mutex_);
  if (!std::exchange(is_catching_up_, true)) {
    progress_ = {};
    changed_.notify_all();
    reading_ = std::async(std::launch::async, [this] { read_to_end(); });
  }
  const auto may_stop = [&] {
    return progress_.has_caught_up || progress_.has_stopped || progress_.has_ended;
  };
  if (!changed_.wait_until(lock, deadline, may_stop)) return std::nullopt;
  const Progress seen = progress_;
  if (seen.has_stopped || seen.has_ended || is_released_) return seen.last_running;
  // QEMU judges its speed by the last 100 ms, so after a wait it would go round for that long. With
  // a guest that writes faster than QEMU sends, it would never stop.
  // If QEMU stops by itself just now, the call may not return while QEMU is held.
  suspending_ = std::async(std::launch::async, [this] {
    try {
      job_->suspend();
    } catch (const Error&) {
      interrupt();
      throw;
    }
    const std::lock_guard answered(mutex_);
    is_suspended_ = true;
    changed_.notify_all();
  });
  changed_.notify_all();
  changed_.wait(lock,
                [&] { return is_suspended_ || progress_.has_stopped || progress_.has_ended; });
  return seen.last_running;
}

void StateSaver::wait_until_stopped() {
  std::unique_lock lock(mutex_);
  changed_.wait(lock, [&] { return progress_.has_stopped || progress_.has_ended; });
  const bool has_ended = progress_.has_ended;
  lock.unlock();
  if (has_ended) finish();  // which throws
}

void StateSaver::read_to_end() {
  try {
    if (waiting_.valid()) waiting_.get();
    parking_.unpark();
    filter_.forget_catching_up();
    publish_progress(/*has_ended=*/false);
    std::optional<uint64_t> written_when_released;
    for (std::string_view bytes; !(bytes = socket_->read()).empty();) {
      const bool may_be_idling = parking_.may_be_idling();
      filter_.feed(bytes);
      if (may_be_idling) filter_.forget_catching_up();
      publish_progress(/*has_ended=*/false);
      if (filter_.stage() == Stage::kRunning && filter_.has_been_idle()) let_qemu_rest();
      if (filter_.stage() >= Stage::kStopped && !written_when_released) {
        hold_qemu();
        written_when_released = socket_->bytes_written();
        socket_->widen();
        if (filter_.is_of_old_machine()) answer_once_saved(job_, socket_);
      }
      if (written_when_released && !was_held_)
        was_held_ = written_when_released < socket_->bytes_written();
      if (filter_.stage() == Stage::kComplete && !filter_.is_of_old_machine())
        socket_->send(kLoaded);
    }
    filter_.note_end();
  } catch (const Error&) {
    interrupt();
    publish_progress(/*has_ended=*/true);
    throw;
  }
  publish_progress(/*has_ended=*/true);
}

// A QEMU that waits for our stop goes round as fast as it is read, and tells libvirtd each time.
void StateSaver::let_qemu_rest() {
  std::unique_lock lock(mutex_);
  changed_.wait_for(lock, kRest, [&] { return suspending_.valid() || is_released_; });
}

void StateSaver::hold_qemu() {
  std::unique_lock lock(mutex_);
  changed_.wait(lock, [&] { return is_released_; });
}

void StateSaver::release_qemu() {
  const std::lock_guard lock(mutex_);
  is_released_ = true;
  changed_.notify_all();
}

void StateSaver::interrupt() {
  socket_->shut_down();
  release_qemu();
}

void StateSaver::publish_progress(bool has_ended) {
  const std::lock_guard lock(mutex_);
  progress_.has_caught_up = filter_.has_caught_up();
  progress_.has_stopped = filter_.stage() >= Stage::kStopped;
  progress_.has_ended = has_ended;
  if (!progress_.has_stopped) progress_.last_running = now();
  if (progress_.has_caught_up || progress_.has_stopped || has_ended) changed_.notify_all();
}

StateSaver::State StateSaver::finish() {
  release_qemu();
  if (suspending_.valid()) suspending_.get();
  try {
    reading_.get();
    filter_.check_complete();
  } catch (const Error& error) {
    throw explain(error);
  }
  has_performed();
  return {performed_.get(), filter_.run_state(), was_held_};
}

std::string StateSaver::stream_with(const SmallBlocks& blocks, std::vector<size_t>& page_offsets) {
  filter_.replace_small_blocks(blocks);
  return filter_.result(&page_offsets);
}

// If Perform had failed first, that is why the stream has ended.
Error StateSaver::explain(const Error& error) {
  constexpr Duration kWait = 200ms;
  interrupt();
  try {
    if (performed_.wait_for(kWait) == std::future_status::ready) performed_.get();
  } catch (const Error& other) {
    return {error.kind(), "{}; {}", error.what(), other.what()};
  }
  return error;
}

bool StateSaver::has_performed() const {
  std::unique_lock lock(mutex_);
  const std::shared_future<void> suspending = suspending_;
  lock.unlock();
  if (suspending.valid()) suspending.wait();  // or it could pause a guest that has been resumed
  if (performed_.wait_for(Connection::kTimeout) != std::future_status::ready) {
    throw Error(Error::kUnknown, "libvirtd did not end the domain's migration in {}",
                format_duration(Connection::kTimeout));
  }
  try {
    performed_.get();
    return true;
  } catch (const Error&) {
    return false;
  }
}

}  // namespace gangway::libvirt
