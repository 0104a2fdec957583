#include "cli/window.h"

#include "base/error.h"

namespace gangway::cli {

Duration parse_window(const std::string& text, std::time_t from) {
  if (!is_time_of_day(text)) {
    const Duration length = parse_duration(text);
    if (length == 0s) throw Error(Error::kInvalid, "a window or a --deadline must not be 0");
    return length;
  }
  std::tm clock{};
  const char* rest =
      strptime(text.c_str(), std::ranges::count(text, ':') == 1 ? " %R " : " %T ", &clock);
  if (rest == nullptr || *rest != '\0')
    throw Error(Error::kInvalid, "\"{}\" is not a time of day such as 06:00 or 23:30", text);
  for (int days = 0;; ++days) {  // a day may have 23 or 25 hours
    std::tm end{};
    localtime_r(&from, &end);
    end.tm_mday += days;
    end.tm_hour = clock.tm_hour;
    end.tm_min = clock.tm_min;
    end.tm_sec = clock.tm_sec;
    end.tm_isdst = -1;
    if (const std::time_t at = std::mktime(&end); at > from) return (at - from) * 1s;
  }
}

int64_t end_unix_ms(const std::string& text, std::time_t from) {
  constexpr Duration kFarthest = 18h;
  if (!is_time_of_day(text)) return 0;
  const Duration length = parse_window(text, from);
  if (length > kFarthest) {
    throw Error(Error::kConflict,
                "{0} has just passed; give a later time, or a length such as {1}h if you mean the "
                "next {0}",
                text, length / 1h);
  }
  return from * 1000 + length / 1ms;
}

}  // namespace gangway::cli
