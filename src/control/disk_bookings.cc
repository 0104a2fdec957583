#include "control/disk_bookings.h"

#include <algorithm>

#include "base/error.h"

namespace gangway::control {
namespace {

// A host makes a new report only when its free space has changed by an eighth.
constexpr double kTrustedShare = 7.0 / 8;

}  // namespace

double DiskBookings::free_bytes(const std::string& host, uint64_t reported, Time now) const {
  const double trusted = kTrustedShare * reported;
  const auto found = disks_.find(host);
  if (found == disks_.end()) return trusted;
  const Disk& disk = found->second;
  if (disk.bookings == 0 && now >= disk.released + kReportDelay) return trusted;
  return std::clamp(disk.free_bytes, 0.0, trusted);
}

void DiskBookings::book(const std::string& host, uint64_t reported, double bytes, Time now) {
  const double free = free_bytes(host, reported, now);
  Disk& disk = disks_[host];
  disk.free_bytes = free - bytes;
  ++disk.bookings;
}

void DiskBookings::release(const std::string& host, Time now) {
  Disk& disk = disks_[host];
  GANGWAY_CHECK(disk.bookings > 0);
  --disk.bookings;
  disk.released = now;
}

}  // namespace gangway::control
