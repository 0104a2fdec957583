// The Linux guest's jobs that give a KVM host's tracking of writes the most to miss.
#pragma once

#include <cstddef>
#include <functional>

namespace lab {

using Report = std::function<void(bool ok)>;

// Keeps reading that much memory, a word of each page, and never writes it again. Meanwhile it
// fills and frees a little more, which a balloon or free page reporting then discards.
[[noreturn]] void churn(size_t bytes, const Report& report);

// Runs a guest of its own, which counts in its memory.
[[noreturn]] void run_nested_guest(const Report& report);

}  // namespace lab
