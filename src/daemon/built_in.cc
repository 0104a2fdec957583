// fmt, spdlog and toml++, compiled into gangwayd from their own headers. Debian has them only as
// shared libraries, which would bring in the shared libstdc++ too. See src/CMakeLists.txt.
#define TOML_IMPLEMENTATION

// clang-format off
#include <spdlog/spdlog.h>  // must come before its definitions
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

// The templates that their headers declare, and leave to the libraries.
template std::shared_ptr<spdlog::logger> spdlog::stderr_logger_mt(const std::string&);

namespace fmt::detail {
template dragonbox::decimal_fp<float> dragonbox::to_decimal(float) noexcept;
template dragonbox::decimal_fp<double> dragonbox::to_decimal(double) noexcept;
template std::locale locale_ref::get() const;
template thousands_sep_result<char> thousands_sep_impl(locale_ref);
template char decimal_point_impl(locale_ref);
}  // namespace fmt::detail
