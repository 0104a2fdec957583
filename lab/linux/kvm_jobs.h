// The Linux guest's jobs that give a KVM host's tracking of writes the most to miss.
#pragma once

#include <cstddef>
#include <functional>

namespace lab {

using Report = std::function<void(bool ok)>;

// Keeps reading that much memory, a word of each page, and never writes it again. Meanwhile it
// fills and frees a little more, which a balloon or free page reporting then discards.
[[noreturn]] void churn(size_t bytes, const Report& report);

// Keeps reading that much memory too. The file may hold two numbers: it then writes that many
// times a second, each time to a random one of that many pages.
[[noreturn]] void write_steadily(size_t bytes, const char* pace_file, const Report& report);

// Has its host echo data. A move resets the connection, so it connects again.
[[noreturn]] void echo_through_vsock(const Report& report);

// Runs a guest of its own, which counts in its memory.
[[noreturn]] void run_nested_guest(const Report& report);

}  // namespace lab
