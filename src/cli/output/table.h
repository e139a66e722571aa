// Lays text out in aligned columns.
#pragma once

#include <string>
#include <utility>
#include <vector>

namespace baton::cli {

// Text from elsewhere may hold control characters, which could rewrite the operator's terminal. They become '?'.
std::string printable(std::string text);

class Table {
 public:
  explicit Table(std::vector<std::string> headings) : rows_{std::move(headings)} {}

  // An empty cell shows as "-".
  void add(std::vector<std::string> row) { rows_.push_back(std::move(row)); }
  std::string text() const;

 private:
  std::vector<std::vector<std::string>> rows_;
};

// A "Label:  value" line for each value that is not empty.
std::string labelled(const std::vector<std::pair<std::string, std::string>>& fields);

}  // namespace baton::cli
