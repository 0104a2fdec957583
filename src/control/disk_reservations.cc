#include "control/disk_reservations.h"

#include <algorithm>

#include "base/error.h"

namespace gangway::control {
namespace {

// A host makes a new report only when its free space has changed by an eighth.
constexpr double kTrustedShare = 7.0 / 8;

}  // namespace

double DiskReservations::free_bytes(const std::string& host, uint64_t reported, Time now) const {
  const double trusted = kTrustedShare * reported;
  const auto found = disks_.find(host);
  if (found == disks_.end()) return trusted;
  const Disk& disk = found->second;
  if (disk.reservations == 0 && now >= disk.released + kReportDelay) return trusted;
  return std::clamp(disk.free_bytes, 0.0, trusted);
}

void DiskReservations::reserve(const std::string& host, uint64_t reported, double bytes, Time now) {
  const double free = free_bytes(host, reported, now);
  Disk& disk = disks_[host];
  disk.free_bytes = free - bytes;
  ++disk.reservations;
}

void DiskReservations::release(const std::string& host, Time now) {
  Disk& disk = disks_[host];
  GANGWAY_CHECK(disk.reservations > 0);
  --disk.reservations;
  disk.released = now;
}

}  // namespace gangway::control
