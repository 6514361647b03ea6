// This program edits, reads and deletes an allergy list with the Go client.
//
// Usage: go run . CLIENT_TOML
package main

import (
	"context"
	"crypto/rand"
	"encoding/json"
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
	if err := addAllergy(ctx, client, key, "penicillin"); err != nil {
		return err
	}
	record, err := client.Get(ctx, key)
	if err != nil {
		return err
	}
	fmt.Printf("%s, written by %s\n", record.Value, record.Writer)

	// This fails with ErrConflict if anyone has edited the list since it was read.
	if _, err := client.DeleteIf(ctx, key, record.Version); err != nil {
		return err
	}
	// Only ErrNotFound means that there is no record. Any other error says nothing about it.
	if _, err = client.Get(ctx, key); errors.Is(err, maskstore.ErrNotFound) {
		fmt.Println("after delete: not found")
		return nil
	}
	return err
}

// addAllergy loses no concurrent edit.
func addAllergy(ctx context.Context, client *maskstore.Client, key, allergy string) error {
	if err := createListIfAbsent(ctx, client, key); err != nil {
		return err
	}
	patch, err := json.Marshal([]map[string]any{{"op": "add", "path": "/allergies/-", "value": allergy}})
	if err != nil {
		return err
	}
	// With a request ID, the patch is applied once, however often the request is sent.
	request := maskstore.WriteRequest{Key: key, Change: maskstore.ApplyPatch(patch), RequestID: rand.Text()}
	if _, err = client.Write(ctx, request); errors.Is(err, maskstore.ErrOutcomeUnknown) {
		if _, repetitionErr := client.Write(ctx, request); !errors.Is(repetitionErr, maskstore.ErrUnavailable) {
			return repetitionErr
		}
	}
	return err
}

func createListIfAbsent(ctx context.Context, client *maskstore.Client, key string) error {
	absent, err := client.Get(ctx, key)
	if !errors.Is(err, maskstore.ErrNotFound) {
		return err
	}
	_, err = client.PutIf(ctx, key, absent.Version, []byte(`{"allergies":[]}`))
	if errors.Is(err, maskstore.ErrConflict) {
		return nil // Another writer has just created the list.
	}
	return err
}
