#include "guest/libvirt/migration/outgoing.h"

#include <absl/strings/match.h>
#include <spdlog/spdlog.h>

#include "guest/libvirt/definition/access.h"
#include "guest/libvirt/migration/channels.h"
#include "guest/libvirt/migration/variables.h"
#include "guest/libvirt/owners.h"
#include "guest/libvirt/ram_blocks.h"
#include "proto/domain_move.pb.h"

namespace gangway::guest::libvirt {
namespace {

// libvirt writes each element of its XML on a line of its own.
std::string without_line(std::string xml, std::string_view element) {
  const size_t begin = xml.find(element);
  if (begin != std::string::npos) xml.erase(begin, xml.find('\n', begin) - begin);
  return xml;
}

// The balloon's size may change at any time, and travels in the device state.
std::string hardware_of(const SourceJob& job) { return without_line(job.xml(), "<currentMemory"); }

// These machines have few devices. Their state is 18 KB or more, and any other's 76 KB or more.
bool has_small_state(const std::string& xml) {
  return absl::StrContains(xml, "machine='microvm") || absl::StrContains(xml, "machine='isapc");
}

}  // namespace

Outgoing::Outgoing(std::string uri, std::string uuid, const ProcessMemory& memory, Path directory)
    : uri_(std::move(uri)),
      uuid_(std::move(uuid)),
      memory_(memory),
      directory_(std::move(directory)),
      hold_(directory_, uuid_),
      throttle_(memory.process()) {}

std::string Outgoing::begin() {
  cancel();
  SourceJob job(uri_, uuid_);
  job.cancel();
  check_blocks();
  offered_xml_ = hardware_of(job);
  proto::DomainOffer offer;
  offer.set_live_xml(Owners::note_at_source(uri_, uuid_, directory_));
  offer.set_xml(job.xml());
  offer.set_cookie(job.cookie());
  return offer.SerializeAsString();
}

// QEMU 8.1 and later would wait for the destination's leave to stop the guest, if both could.
void Outgoing::accept(std::string_view answer) {
  prepared_cookie_ =
      checked_cookie(without_line(std::string(answer), "<cap name='switchover-ack'"));
}

// Inside a job, libvirt records the stop as a migration's, and nobody can resume the domain in it.
std::optional<Duration> Outgoing::quiet_stop() {
  cancel();
  SourceJob job(uri_, uuid_);
  if (!job.is_running()) {
    job.cancel();
    return Duration();  // QEMU waited for its I/O when it stopped it
  }
  hold_.begin(/*was_running=*/true);
  const Time began = now();
  job.suspend();
  job.cancel();
  const Duration stop = now() - began;
  if (!job.is_running())
    throw Error(Error::kFailed, "libvirt did not resume it after a quiet stop");
  hold_.end();
  return stop;
}

void Outgoing::get_ready() {
  std::unique_lock lock(mutex_);
  if (attempt_) return;
  const auto job = std::make_shared<SourceJob>(uri_, uuid_);
  if (hardware_of(*job) != offered_xml_) {
    job->cancel();
    throw Error(Error::kConflict, "the domain was changed during its move");
  }
  const auto saver =
      std::make_shared<StateSaver>(job, directory_, memory_.pages() * kPageSize, prepared_cookie_);
  attempt_ = {job, saver};
  was_running_.reset();
  lock.unlock();
  check_blocks();
  try {
    saver->read_ahead();
    saver->narrow(memory_.process(), has_small_state(offered_xml_));
  } catch (const Error& error) {
    if (!absl::StrContains(error.what(), "paused due to previous migration")) throw;
    throw note_obstacle(
        "it is suspended, and QEMU does not save a suspended domain twice; `virsh resume` it, if "
        "only for a moment");
  }
}

// A DIMM can be exchanged for another of the same size, which leaves the XML as it was.
void Outgoing::check_blocks() {
  if (find_large_blocks(memory_.process()) == memory_.blocks()) return;
  throw note_obstacle(
      "its RAM blocks have changed since it was taken up; restart its host's gangwayd");
}

Error Outgoing::note_obstacle(std::string obstacle) {
  const std::lock_guard lock(mutex_);
  obstacle_ = std::move(obstacle);
  return {Error::kConflict, "{}", obstacle_};
}

std::string Outgoing::take_obstacle() {
  const std::lock_guard lock(mutex_);
  return std::exchange(obstacle_, "");
}

Outgoing::Attempt Outgoing::attempt() {
  const std::lock_guard lock(mutex_);
  if (!attempt_) throw Error(Error::kFailed, "the domain's migration has been cancelled");
  return *attempt_;
}

std::optional<Time> Outgoing::approach_pause(Time deadline) {
  const auto [job, saver] = attempt();
  if (!was_running_) hold_.begin(was_running_.emplace(job->is_running()));
  return saver->catch_up(deadline);
}

void Outgoing::pause() {
  throttle_.set(0);  // QEMU waits for each processor to stop
  attempt().saver->wait_until_stopped();
}

std::string Outgoing::save_device_state() {
  auto [stream, cookie] = attempt().saver->finish();
  has_full_channel_ = would_empty_a_channel(offered_xml_, stream);
  proto::DomainState state;
  state.set_stream(std::move(stream));
  state.set_cookie(std::move(cookie));
  state.set_was_running(was_running_.value_or(true));
  if (!state.was_running()) state.set_variables(variables::read(offered_xml_));
  return state.SerializeAsString();
}

void Outgoing::cancel() {
  const std::lock_guard lock(mutex_);
  if (!attempt_) return;
  const auto [job, saver] = *attempt_;
  saver->interrupt();
  const bool has_job = saver->has_performed();
  attempt_.reset();
  try {
    if (has_job) job->cancel();
  } catch (const Error& error) {
    // The job ends with its connection, and the domain can then be resumed as any other.
    spdlog::warn("{}: uuid={}", error.what(), uuid_);
  }
}

void Outgoing::confirm() {
  const std::lock_guard lock(mutex_);
  const std::optional<Attempt> last = std::exchange(attempt_, std::nullopt);
  if (last) last->saver->interrupt();
  try {
    if (last && last->saver->has_performed()) return last->job->stop_domain();
  } catch (const Error& error) {
    // libvirtd has restarted.
    spdlog::warn("{}; beginning another job: uuid={}", error.what(), uuid_);
  }
  SourceJob(uri_, uuid_).stop_domain();
}

}  // namespace gangway::guest::libvirt
