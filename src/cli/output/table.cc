// Lays text out in aligned columns.
#include "cli/output/table.h"

#include <fmt/core.h>

#include <algorithm>

namespace baton::cli {
namespace {

std::string aligned(const std::vector<std::vector<std::string>>& rows) {
  std::vector<size_t> widths;
  for (const auto& row : rows) {
    widths.resize(std::max(widths.size(), row.size()), 1);
    for (size_t i = 0; i < row.size(); ++i) widths[i] = std::max(widths[i], row[i].size());
  }
  std::string text;
  for (const auto& row : rows) {
    for (size_t i = 0; i < row.size(); ++i) {
      const std::string cell = row[i].empty() ? "-" : printable(row[i]);
      text += i + 1 == row.size() ? cell + "\n" : fmt::format("{:{}}  ", cell, widths[i]);
    }
  }
  return text;
}

}  // namespace

std::string printable(std::string text) {
  std::ranges::replace_if(
      text, [](unsigned char c) { return c < ' ' || c > '~'; }, '?');
  return text;
}

std::string Table::text() const {
  return aligned(rows_);
}

std::string labelled(const std::vector<std::pair<std::string, std::string>>& fields) {
  std::vector<std::vector<std::string>> rows;
  for (const auto& [label, value] : fields) {
    if (!value.empty()) rows.push_back({label + ":", value});
  }
  return aligned(rows);
}

}  // namespace baton::cli
