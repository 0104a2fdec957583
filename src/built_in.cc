// The code of fmt, spdlog and toml++, compiled from their headers into gangway and gangwayd.
// Debian has no static archives of them, and their shared libraries change with each release.
#define TOML_IMPLEMENTATION

// clang-format off
#include <spdlog/spdlog.h>  // the declarations must come before the definitions
#include <spdlog/sinks/stdout_sinks.h>
// clang-format on

#include <fmt/format-inl.h>
#include <spdlog/cfg/helpers-inl.h>
#include <spdlog/common-inl.h>
#include <spdlog/details/backtracer-inl.h>
#include <spdlog/details/log_msg-inl.h>
#include <spdlog/details/log_msg_buffer-inl.h>
#include <spdlog/details/os-inl.h>
#include <spdlog/details/periodic_worker-inl.h>
#include <spdlog/details/registry-inl.h>
#include <spdlog/logger-inl.h>
#include <spdlog/pattern_formatter-inl.h>
#include <spdlog/sinks/ansicolor_sink-inl.h>
#include <spdlog/sinks/sink-inl.h>
#include <spdlog/sinks/stdout_sinks-inl.h>
#include <spdlog/spdlog-inl.h>
#include <toml++/toml.h>
#include <unistd.h>

// The headers declare these templates, and leave it to the libraries to instantiate them.
template std::shared_ptr<spdlog::logger> spdlog::stderr_logger_mt(const std::string&);

namespace fmt::detail {
template dragonbox::decimal_fp<float> dragonbox::to_decimal(float) noexcept;
template dragonbox::decimal_fp<double> dragonbox::to_decimal(double) noexcept;
template std::locale locale_ref::get() const;
template thousands_sep_result<char> thousands_sep_impl(locale_ref);
template char decimal_point_impl(locale_ref);
#if FMT_VERSION >= 100000  // base/precompiled.cc has that of fmt 9
template void vformat_to(buffer<char>&, string_view, vformat_args<>::type, locale_ref);
#endif
}  // namespace fmt::detail

// The static libstdc++ calls this, and the C library of Enterprise Linux 9 lacks it.
extern "C" [[gnu::visibility("hidden")]] uint32_t arc4random() noexcept {
  uint32_t number = 0;
  if (::getentropy(&number, sizeof number) != 0) std::abort();
  return number;
}
