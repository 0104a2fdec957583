#include "libvirt/migration/parking.h"

#include <spdlog/spdlog.h>

#include "libvirt/qemu/monitor.h"

namespace gangway::libvirt {
namespace {

constexpr Duration kQemusTick = 100ms;  // it measures its speed, and renews its allowance
// One byte in each tick, which the header of a section uses up.
constexpr uint64_t kLowestRate = 1s / kQemusTick;
constexpr uint64_t kAmpleRate = 1024 * kGiB;
constexpr uint64_t kSectionsThatFit = 4;  // if they are empty, even in the narrowest socket

}  // namespace

// A QEMU that waits for our stop may end its first round. With no downtime allowed, it then looks
// for no written pages. Any other would stop the guest there, and is held back by its rate limit.
bool Parking::park() {
  waits_for_our_stop_ ? set("downtime-limit", 0) : set("max-bandwidth", kLowestRate);
  read_what_is_written();
  const StreamFilter::Counts before = filter_.counts();
  while (filter_.stage() == StreamFilter::Stage::kRunning) {
    const StreamFilter::Counts counts = filter_.counts();
    if (counts.empty_sections > before.empty_sections) {
      pages_when_parked_ = counts.pages;
      return true;
    }
    // Later releases count only what they have flushed, and so send some pages in each tick.
    if (!waits_for_our_stop_ && counts.sections > before.sections + 2) break;
    read();
  }
  return false;
}

void Parking::unpark() {
  if (!pages_when_parked_) return;
  if (waits_for_our_stop_) {
    job_.set_downtime_limit(kDowntimeLimit);
    idles_until_ = now() + kQemusTick * 5 / 2;
    return;
  }
  // A QEMU whose write has blocked must first go back to sleep. Or it would take its speed for 0
  // during one more tick, and leave all the pages that were written meanwhile to the pause.
  const uint64_t read_before = filter_.counts().sections;
  read_what_is_written();
  if (const uint64_t written = filter_.counts().sections;
      written > read_before + kSectionsThatFit) {
    while (filter_.stage() == StreamFilter::Stage::kRunning &&
           filter_.counts().sections < written + 2)
      read();
  }
  // `virsh migrate-setspeed` may have lifted the limit already. QEMU can then stop the guest at any
  // moment, and answers only once its stream has been read.
  if (filter_.stage() != StreamFilter::Stage::kRunning) return;
  lifting_ = std::async(std::launch::async, [this] {
    try {
      set("max-bandwidth", kAmpleRate);
    } catch (const Error& error) {
      spdlog::warn("{}", error.what());
      socket_.shut_down();
    }
  });
}

bool Parking::may_be_idling() const {
  if (lifting_.valid() && lifting_.wait_for(0s) != std::future_status::ready) return true;
  return filter_.counts().pages == pages_when_parked_ && now() < idles_until_;
}

void Parking::set(const char* parameter, uint64_t value) {
  job_.with_domain("pacing its migration", [=](virDomainPtr domain) {
    if (ask_qemu(domain, "migrate-set-parameters", {{parameter, value}}).is_null())
      throw Error(Error::kFailed, "QEMU refuses {} as its {}", value, parameter);
    return "";
  });
}

void Parking::read() {
  const std::string_view bytes = socket_.read();
  if (bytes.empty()) throw Error(Error::kCorrupt, "QEMU's migration stream was cut short");
  filter_.feed(bytes);
}

void Parking::read_what_is_written() {
  for (const uint64_t written = socket_.bytes_written(); socket_.bytes_read() < written;) read();
}

}  // namespace gangway::libvirt
