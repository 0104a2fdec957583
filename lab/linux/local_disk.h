#pragma once

#include <functional>
#include <string>

namespace lab {

// Writes to that local disk as its label says, and prints how many writes it has flushed. Once a
// second it reports whether every read so far was right. It reads each place before it overwrites
// it, and all of its writes whenever `is_asked` says so.
[[noreturn]] void use_local_disk(const std::string& name, const std::function<bool()>& is_asked,
                                 const std::function<void(bool)>& report);

}  // namespace lab
