// This program writes, reads and deletes an allergy list with the Go client.
//
// Usage: go run . CLIENT_TOML
package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"os"

	"pickett.example/maskstore"
)

func main() {
	if len(os.Args) != 2 {
		log.Fatal("usage: go run . CLIENT_TOML")
	}
	if err := runExample(context.Background(), os.Args[1]); err != nil {
		log.Fatal(err)
	}
}

func runExample(ctx context.Context, configPath string) error {
	config, err := maskstore.LoadConfig(configPath)
	if err != nil {
		return err
	}
	client, err := maskstore.Open(ctx, config)
	if err != nil {
		return err
	}
	defer client.Close()

	const key = "Patient/1042/AllergyIntolerance"
	if _, err := client.Put(ctx, key, []byte(`{"allergies":["penicillin"]}`)); err != nil {
		return err
	}
	record, err := client.Get(ctx, key)
	if err != nil {
		return err
	}
	fmt.Printf("%s, written by %s\n", record.Value, record.Writer)

	if _, err := client.Delete(ctx, key); err != nil {
		return err
	}
	// Only ErrNotFound means that there is no record. Any other error says nothing about it.
	if _, err = client.Get(ctx, key); errors.Is(err, maskstore.ErrNotFound) {
		fmt.Println("after delete: not found")
		return nil
	}
	return err
}
