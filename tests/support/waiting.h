#pragma once

#include <source_location>
#include <vector>

#include "base/async.h"

namespace gangway {

// Whatever a coroutine may still refer to when its test has ended is never destroyed.
template <typename T, typename... Arguments>
T& forever(Arguments&&... arguments) {
  static auto* kept = new std::vector<T*>;
  return *kept->emplace_back(new T(std::forward<Arguments>(arguments)...));
}

// Runs the loop until the task ends, and returns what it returns.
template <typename T>
T result_of(Task<T> task) {
  if constexpr (std::is_void_v<T>) {
    run([&] { return std::move(task); });
  } else {
    std::optional<T> result;
    run([&]() -> Task<> { result.emplace(co_await std::move(task)); });
    return std::move(*result);
  }
}

// Runs the loop until the condition holds. The limit only turns a hang into a failure.
inline void run_until(const std::function<bool()>& condition,
                      std::source_location where = std::source_location::current()) {
  run([&]() -> Task<> {
    for (const Time deadline = now() + 90s; !condition(); co_await sleep(2ms)) {
      if (now() < deadline) continue;
      throw Error(Error::kFailed, "waited in vain at {}:{}", where.file_name(), where.line());
    }
  });
}

}  // namespace gangway
