// The libraries' code that is compiled once, instead of in every file that uses it.
#include <utility>

#include <fmt/format.h>

#include <boost/asio/impl/src.hpp>
#include <boost/asio/ssl/impl/src.hpp>

#if FMT_VERSION < 100000
template void fmt::detail::vformat_to(buffer<char>&, string_view, format_args, locale_ref);
#endif
