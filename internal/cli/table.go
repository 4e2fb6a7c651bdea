package cli

import (
	"fmt"
	"io"
	"slices"
	"strings"
	"text/tabwriter"
)

// table is a header of tab-separated column names, and rows of values.
type table struct {
	header string
	rows   [][]any
}

func (table *table) addRow(values ...any) *table {
	table.rows = append(table.rows, values)
	return table
}

// printTables aligns each table's columns, and separates the tables with an empty line.
func printTables(output io.Writer, tables ...*table) error {
	writer := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	for index, table := range tables {
		if index > 0 {
			fmt.Fprintln(writer)
		}
		fmt.Fprintln(writer, table.header)
		for _, row := range table.rows {
			fmt.Fprintf(writer, strings.Repeat("%v\t", len(row)-1)+"%v\n", row...)
		}
	}
	return writer.Flush()
}

// addNonZeroColumn appends a column, unless all its values are zero. items has one element for each row.
func addNonZeroColumn[Item any, Value comparable](table *table, name string, items []Item, getValue func(Item) Value) {
	var zero Value
	if slices.ContainsFunc(items, func(item Item) bool { return getValue(item) != zero }) {
		table.header += "\t" + name
		for index, item := range items {
			table.rows[index] = append(table.rows[index], getValue(item))
		}
	}
}
