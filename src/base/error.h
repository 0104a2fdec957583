#pragma once

#include <fmt/format.h>

#include <cerrno>
#include <stdexcept>
#include <string>
#include <system_error>

namespace gangway {

// The one way in which Gangway reports a failure. Its text says what was being done, to what, and
// if possible what the reader can do next. It travels across calls between daemons intact.
class Error : public std::runtime_error {
 public:
  enum Kind {
    kFailed = 1,
    kInvalid,  // bad input: repeating it cannot help
    kNotFound,
    kDenied,    // the caller's certificate does not allow it
    kConflict,  // the state of things does not allow it
    kNoRoom,    // memory or disk
    kCorrupt,   // bytes failed their check
    kUnknown,   // no answer: a request may or may not have taken effect
  };

  template <typename... Args>
  Error(Kind kind, fmt::format_string<Args...> text, Args&&... args)
      : std::runtime_error(valid_utf8(fmt::format(text, std::forward<Args>(args)...))),
        kind_(kind) {}

  Kind kind() const { return kind_; }

 private:
  // The text may quote a path or a guest, and a message with anything else in it cannot be parsed.
  static std::string valid_utf8(const std::string& text);

  Kind kind_;
};

// An Error for the system call that has just failed.
inline Error system_error(std::string_view doing) {
  const int code = errno;
  const auto kind = code == ENOSPC || code == EDQUOT || code == ENOMEM ? Error::kNoRoom
                    : code == ENOENT                                   ? Error::kNotFound
                                                                       : Error::kFailed;
  return {kind, "{}: {}", doing, std::generic_category().message(code)};
}

[[noreturn]] void invariant_failed(const char* condition, const char* file, int line);

}  // namespace gangway

// Asserts an invariant that only a bug of ours could break. It is checked in release builds too,
// because a daemon's crash never harms a guest, but continuing might.
#define GANGWAY_CHECK(condition) \
  ((condition) ? (void)0 : ::gangway::invariant_failed(#condition, __FILE__, __LINE__))
