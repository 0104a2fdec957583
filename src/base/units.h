#pragma once

#include <chrono>
#include <cstdint>
#include <string>
#include <string_view>

namespace gangway {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;
using Time = Clock::time_point;
using Duration = Clock::duration;

inline Time now() { return Clock::now(); }
inline double to_seconds(Duration d) { return std::chrono::duration<double>(d).count(); }
inline Duration from_seconds(double s) { return Duration(static_cast<int64_t>(s * 1e9)); }
inline int64_t to_microseconds(Duration d) { return d / 1us; }
inline int64_t unix_ms() { return std::chrono::system_clock::now().time_since_epoch() / 1ms; }

constexpr uint64_t kKiB = 1024;
constexpr uint64_t kMiB = 1024 * kKiB;
constexpr uint64_t kGiB = 1024 * kMiB;

constexpr size_t kPageSize = 4096;
using PageNumber = uint32_t;  // within one guest

// Each throws Error::kInvalid, with an example of what it accepts.
uint64_t parse_size(std::string_view text);      // "256MiB", to bytes
uint64_t parse_bit_rate(std::string_view text);  // "2.5Gbps", to bits a second
Duration parse_duration(std::string_view text);  // "300ms", "20s", "5m", "1h"

std::string format_bytes(double bytes);  // "7.9 GB"
std::string format_bit_rate(double bits_per_second);
std::string format_duration(Duration duration);

}  // namespace gangway
